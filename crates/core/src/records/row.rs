//! Rows: the records of a table, between the first pass and the last.

/// A key that compares as bytes, and a payload that only the last pass looks into. No key is the
/// start of another, unless the two are equal.
///
/// It is stored as its whole size and its key's, in three bytes each, then the key and the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// What it is ordered by.
    pub key: &'a [u8],
    /// The record of the input.
    pub payload: &'a [u8],
}

impl<'a> Row<'a> {
    /// The size of the two sizes.
    pub const HEADER_BYTES: usize = 6;
    /// The largest stored size: a record of 2 MiB that is its own key, with room for escapes.
    pub const MAX_BYTES: usize = 5 << 20;

    /// The row that `bytes` starts with, which must be whole.
    #[inline]
    pub fn at(bytes: &'a [u8]) -> Self {
        Self::first(bytes).expect("a row is whole")
    }

    /// The row that `bytes` starts with, if it is whole.
    #[inline]
    pub fn first(bytes: &'a [u8]) -> Option<Self> {
        let (row_bytes, key_bytes) = sizes(bytes)?;
        let (key, payload) =
            (bytes.get(Self::HEADER_BYTES..row_bytes)?).split_at_checked(key_bytes)?;
        Some(Self { key, payload })
    }

    /// What is stored before the key of a row that has these sizes.
    #[inline]
    pub fn header(row_bytes: usize, key_bytes: usize) -> [u8; Row::HEADER_BYTES] {
        let [sizes @ .., _, _] = (row_bytes as u64 | (key_bytes as u64) << 24).to_le_bytes();
        sizes
    }

    /// The rows of `bytes`, which must be whole.
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let row = (!bytes.is_empty()).then(|| Self::at(bytes))?;
            bytes = &bytes[row.bytes()..];
            Some(row)
        })
    }

    /// Whether `bytes` is whole rows and nothing else.
    pub fn are_whole(mut bytes: &[u8]) -> bool {
        while let Some(row) = Row::first(bytes) {
            bytes = &bytes[row.bytes()..];
        }
        bytes.is_empty()
    }

    /// Its stored size.
    #[inline]
    pub fn bytes(&self) -> usize {
        Self::HEADER_BYTES + self.key.len() + self.payload.len()
    }

    /// Appends its stored form, which must be no larger than [`MAX_BYTES`](Self::MAX_BYTES).
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        debug_assert!(self.bytes() <= Self::MAX_BYTES);
        out.reserve(self.bytes());
        out.extend_from_slice(&Self::header(self.bytes(), self.key.len()));
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.payload);
    }
}

/// The size of the row that `bytes` starts with, and that of its key.
#[inline]
fn sizes(bytes: &[u8]) -> Option<(usize, usize)> {
    let &[a, b, c, d, e, f] = bytes.first_chunk()?;
    let number = |bytes: [u8; 4]| u32::from_le_bytes(bytes) as usize;
    Some((number([a, b, c, 0]), number([d, e, f, 0])))
}
