//! The pins of the files of ready runs, as they follow a shard of cuts.
//!
//! The job's own list lies in OUTPUT's bucket, which is usually that of the old files too. Its reads are what a wide
//! merge waits for, so mergers get their pins with their cuts, from the scratch buckets.

use super::Damage;
use super::frame::Framer;
use crate::cuts::Cut;
use crate::input::{InputFile, decode_files, encode_files};

/// Consecutive files of each ready run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pins {
    /// The URL that the files' paths are relative to.
    pub folder: String,
    /// For each run, the number in it of the first file that is here, and the files.
    pub runs: Vec<(u32, Vec<InputFile>)>,
}

impl Pins {
    /// Only the files that a merge reads from its `first` cut to its `last`.
    #[must_use]
    pub fn between(&self, first: &Cut, last: &Cut) -> Self {
        let own = first.straddles.len() - self.runs.len();
        let ends = first.straddles.iter().zip(&last.straddles).skip(own);
        let runs = self
            .runs
            .iter()
            .zip(ends)
            .map(|((before, files), (first, last))| {
                let (start, end) = (
                    first.start.object,
                    last.end.object + u32::from(last.end.offset > 0),
                );
                (
                    start,
                    files[(start - before) as usize..(end - before) as usize].to_vec(),
                )
            });
        Self {
            folder: self.folder.clone(),
            runs: runs.collect(),
        }
    }

    /// Its files and then those of the `next` shard, which starts among them or at their end.
    #[must_use]
    pub fn then(mut self, next: Self) -> Self {
        for ((first, files), (next_first, more)) in self.runs.iter_mut().zip(next.runs) {
            let known = files.len() - (next_first - *first) as usize;
            files.extend(more.into_iter().skip(known));
        }
        self
    }

    /// Appends its frames to a `shard`.
    pub fn put(&self, framer: Framer, shard: &mut Vec<u8>) {
        let firsts = Vec::from_iter(self.runs.iter().map(|it| it.0));
        framer.put(&(&self.folder, firsts), shard);
        for (_, files) in &self.runs {
            framer.put_bytes(&encode_files(files), shard);
        }
    }

    /// Takes those off the front of `bytes`.
    pub fn take(framer: Framer, bytes: &mut &[u8]) -> Result<Self, Damage> {
        let (folder, firsts): (String, Vec<u32>) = framer.take(bytes)?;
        let run = |first| Ok((first, decode_files(framer.take_bytes(bytes)?)?));
        let runs = firsts.into_iter().map(run).collect::<Result<_, Damage>>()?;
        Ok(Self { folder, runs })
    }
}
