//! Reading gzip of any number of members.

use std::io::{self, BufRead, Read};

use sirocco::Format;
use sirocco::inflate::Reader;

/// The text of all the members in some stored bytes.
pub struct Members<R>(Option<Reader<R>>);

impl<R: BufRead> Members<R> {
    pub fn new(stored: R) -> Self {
        Self(Some(Reader::new(Format::Gzip, stored)))
    }
}

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let bytes = member.read(buffer)?;
            if bytes > 0 || buffer.is_empty() || member.get_mut().fill_buf()?.is_empty() {
                return Ok(bytes);
            }
            self.0 = (self.0.take()).map(|ended| Reader::new(Format::Gzip, ended.into_inner()));
        }
        Ok(0)
    }
}
