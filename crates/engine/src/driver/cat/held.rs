//! A file that is kept until it has been checked and written.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

/// So much of a file is held in memory, and the rest on disk.
pub(super) const MEMORY_BYTES: u64 = 256 << 20;

/// The bytes of one file, in the chunks that it was read in.
pub(super) struct Held {
    name: String,
    /// Where each chunk lies in the file.
    ranges: Vec<Range<u64>>,
    memory_bytes: u64,
    /// The first chunks.
    in_memory: Vec<Bytes>,
    /// The others, each at its offset.
    on_disk: Option<std::fs::File>,
}

impl Held {
    pub fn new(name: String) -> Self {
        Self {
            name,
            ranges: Vec::new(),
            memory_bytes: MEMORY_BYTES,
            in_memory: Vec::new(),
            on_disk: None,
        }
    }

    pub fn push(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        let start = self.end();
        self.ranges.push(start..start + chunk.len() as u64);
        if self.end() <= self.memory_bytes {
            self.in_memory.push(chunk.into());
            return Ok(());
        }
        let file = self.on_disk.take().map_or_else(tempfile::tempfile, Ok)?;
        self.on_disk.insert(file).write_all_at(&chunk, start)
    }

    pub fn chunks(&self) -> impl Iterator<Item = io::Result<Bytes>> {
        let whole = |(number, range): (usize, &Range<u64>)| self.within(number, range.clone());
        self.ranges.iter().enumerate().map(whole)
    }

    /// The bytes in a `range` of the file, which lies within the chunk of this `number`.
    fn within(&self, number: usize, range: Range<u64>) -> io::Result<Bytes> {
        let size = (range.end - range.start) as usize;
        if let Some(chunk) = self.in_memory.get(number) {
            let start = (range.start - self.ranges[number].start) as usize;
            return Ok(chunk.slice(start..start + size));
        }
        let file = self.on_disk.as_ref().expect("it has the other chunks");
        let mut bytes = vec![0; size];
        file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    fn end(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }
}

impl skysort_tables::File for Held {
    fn name(&self) -> &str {
        &self.name
    }

    fn bytes(&self) -> u64 {
        self.end()
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let first = self.ranges.partition_point(|it| it.end <= range.start);
        let chunks = self.ranges.iter().enumerate().skip(first);
        let shared =
            chunks
                .take_while(|(_, chunk)| chunk.start < range.end)
                .map(|(number, chunk)| {
                    self.within(
                        number,
                        chunk.start.max(range.start)..chunk.end.min(range.end),
                    )
                });
        Ok(match &shared.collect::<io::Result<Vec<_>>>()?[..] {
            [whole] => whole.clone(),
            parts => parts.concat().into(),
        })
    }
}

impl skysort_tables::Source for Held {}

#[cfg(test)]
mod tests {
    use skysort_tables::File;

    use super::*;

    #[test]
    fn a_file_that_is_partly_on_disk_has_the_bytes_of_the_whole() {
        let bytes: Vec<u8> = (0..50).collect();
        let mut held = Held::new(String::new());
        held.memory_bytes = 20;
        for chunk in bytes.chunks(7) {
            held.push(chunk.to_vec()).unwrap();
        }
        assert!(held.on_disk.is_some());
        assert!(held.chunks().map(Result::unwrap).eq(bytes.chunks(7)));
        for (start, end) in (0..=50).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            assert_eq!(
                held.read(start..end).unwrap(),
                bytes[start as usize..end as usize]
            );
        }
    }
}
