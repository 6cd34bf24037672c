//! Tokens: what the payload of a row is made of, if it is text on its way to Parquet.
//!
//! The `tables` crate gives them their meaning. Here they are only framed, so that a block can store
//! them by column.

/// What a payload of tokens starts with. No UTF-8 has this byte.
pub const TYPED: u8 = 0xff;

/// A size that is written so follows in four more bytes.
const LONG: u8 = u8::MAX;
const KIND_BITS: u32 = 4;

/// One value of a record. It is stored as its column and kind in two bytes, its size, and its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    /// Tokens that have the same one are alike. It is below [`COLUMNS`](Self::COLUMNS).
    pub column: u16,
    /// How its bytes are to be read. It is below 16.
    pub kind: u8,
    /// How many bytes it has.
    pub size: usize,
    /// Its bytes and all that follows them, so that they can be read a block at a time.
    pub onward: &'a [u8],
}

impl<'a> Token<'a> {
    /// How many columns there can be.
    pub const COLUMNS: u16 = 1 << (u16::BITS - KIND_BITS);

    /// Takes the token that `bytes` starts with, if it is just as [`write`](Self::write) makes one.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (&[low, high, size], mut onward) = bytes.split_first_chunk()?;
        let mut size = usize::from(size);
        if size == usize::from(LONG) {
            let long;
            (long, onward) = onward.split_first_chunk()?;
            size = Some(u32::from_le_bytes(*long) as usize).filter(|&it| it >= size)?;
        }
        *bytes = onward.get(size..)?;
        Some(Self {
            column: u16::from_le_bytes([low, high]) >> KIND_BITS,
            kind: low % (1 << KIND_BITS),
            size,
            onward,
        })
    }

    /// Its bytes.
    #[inline(always)]
    pub fn bytes(&self) -> &'a [u8] {
        &self.onward[..self.size]
    }

    /// What is stored before the `size` bytes of one, and how much of that counts.
    #[inline(always)]
    pub fn header(column: u16, kind: u8, size: usize) -> ([u8; 8], usize) {
        let label = u64::from(column) << KIND_BITS | u64::from(kind);
        let size = size as u64;
        match size < u64::from(LONG) {
            true => ((label | size << 16).to_le_bytes(), 3),
            false => (
                (label | u64::from(LONG) << 16 | size << 24).to_le_bytes(),
                7,
            ),
        }
    }

    /// Appends its stored form.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        let (header, header_bytes) = Self::header(self.column, self.kind, self.size);
        let end = out.len() + header_bytes;
        out.extend_from_slice(&header);
        out.truncate(end);
        append(out, self.onward, self.size);
    }
}

/// How many bytes [`append`] copies at once, if its source has them.
pub const APPENDED_BYTES: usize = 64;

/// Appends the first `size` bytes of `source`. Most values are short, and copying a fixed block and
/// giving back the excess is several times as fast as a call to `memcpy`.
#[inline(always)]
pub fn append(out: &mut Vec<u8>, source: &[u8], size: usize) {
    let end = out.len() + size;
    match source.first_chunk::<APPENDED_BYTES>() {
        Some(block) if size <= APPENDED_BYTES => out.extend_from_slice(block),
        // The size of a word is known when this is compiled.
        _ if source.len() == size_of::<u64>() => out.extend_from_slice(&source[..8]),
        _ => extend(out, &source[..size]),
    }
    out.truncate(end);
}

/// If this were inlined, LLVM would turn the copy of a block beside it into the same call to `memcpy`.
#[inline(never)]
fn extend(out: &mut Vec<u8>, bytes: &[u8]) {
    out.extend_from_slice(bytes);
}
