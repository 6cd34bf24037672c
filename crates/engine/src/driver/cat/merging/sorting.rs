//! Sorting the rows of a partition's files that are not in the table's order, so that they can be merged with the rest.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::rc::Rc;

use skysort_tables::KeyedLine;

use crate::error::{ErrorKind, Result};

/// So much is sorted at once, and as much again stays in memory. The rest waits in the temporary folder.
pub const STRETCH_BYTES: usize = 128 << 20;

/// Rows in the order of their keys.
pub type Lines = Box<dyn Iterator<Item = Result<KeyedLine>>>;

/// The sorted stretches of one partition.
pub struct Stretches {
    stretch_bytes: usize,
    held_bytes: usize,
    on_disk: Option<Rc<File>>,
}

impl Stretches {
    pub fn new(stretch_bytes: usize) -> Self {
        Self {
            stretch_bytes,
            held_bytes: 0,
            on_disk: None,
        }
    }

    /// Cuts `lines` into stretches, and sorts each. Equal keys keep their order.
    pub fn sort(&mut self, lines: impl Iterator<Item = Result<KeyedLine>>) -> Result<Vec<Lines>> {
        let (mut lines, mut all) = (lines.peekable(), Vec::<Lines>::new());
        while lines.peek().is_some() {
            let (mut stretch, mut bytes) = (Vec::new(), 0);
            while let Some(line) = lines.next_if(|_| bytes < self.stretch_bytes) {
                let line = line?;
                bytes += size_of::<KeyedLine>() + line.0.len() + line.1.len();
                stretch.push(line);
            }
            stretch.sort_by(|a, b| a.0.cmp(&b.0));
            self.held_bytes += bytes;
            all.push(match self.held_bytes <= self.stretch_bytes {
                true => Box::new(stretch.into_iter().map(Ok)),
                false => self.put_aside(&stretch).map_err(of_disk)?,
            });
        }
        Ok(all)
    }

    fn put_aside(&mut self, stretch: &[KeyedLine]) -> io::Result<Lines> {
        let file = match &self.on_disk {
            Some(file) => file.clone(),
            None => self.on_disk.insert(tempfile::tempfile()?.into()).clone(),
        };
        let position = (&*file).seek(SeekFrom::End(0))?;
        let mut out = BufWriter::new(&*file);
        for part in stretch.iter().flat_map(|it| [&it.0, &it.1]) {
            out.write_all(&part.len().to_le_bytes())?;
            out.write_all(part)?;
        }
        out.into_inner()?;
        let mut reader = BufReader::new(Reader { file, position });
        let mut part = move || {
            let mut size = [0; size_of::<usize>()];
            reader.read_exact(&mut size)?;
            let mut bytes = vec![0; usize::from_le_bytes(size)];
            reader.read_exact(&mut bytes).map(|()| bytes.into())
        };
        let line = move |_| part().and_then(|key| Ok((key, part()?))).map_err(of_disk);
        Ok(Box::new((0..stretch.len()).map(line)))
    }
}

/// One of the readers that share a file.
struct Reader {
    file: Rc<File>,
    position: u64,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.file).seek(SeekFrom::Start(self.position))?;
        let count = (&*self.file).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

fn of_disk(cause: io::Error) -> crate::Error {
    ErrorKind::Io.error(format!(
        "the rows that are not in the table's order cannot be sorted in the temporary folder: {cause}. Set TMPDIR to \
         one with more room, or run `skysort compact` first"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_in_memory_and_on_disk_merge_into_a_stable_order() {
        let line = |at: u32| (vec![(at * 7 % 13) as u8].into(), format!("{at}\n").into());
        let mut lines: Vec<KeyedLine> = (0..5000).map(line).collect();
        let (mut stretches, mut all) = (Stretches::new(20_000), Vec::new());
        for file in [&lines[..100], &lines[100..]] {
            all.extend(stretches.sort(file.iter().cloned().map(Ok)).unwrap());
        }
        assert!(all.len() > 10 && stretches.on_disk.is_some());
        let mut merged = Vec::new();
        super::super::merge(all, &mut merged).unwrap();
        lines.sort_by(|a, b| a.0.cmp(&b.0));
        assert_eq!(
            merged,
            Vec::from_iter(lines.into_iter().flat_map(|it| it.1))
        );
    }
}
