//! Writing many short pieces one after another.

/// The room that is left in a buffer. Unlike a vector's length, it stays in registers.
///
/// Each piece is copied as a block of a fixed size, whose excess the next one overwrites. So it needs
/// [`SLACK_BYTES`](Self::SLACK_BYTES) more room than it fills. Its methods give nothing if it runs out.
pub struct Pen<'a>(pub &'a mut [u8]);

impl Pen<'_> {
    /// The largest block.
    pub const SLACK_BYTES: usize = 64;

    /// Has `write` append at most so many `bytes` to `out`.
    #[inline(always)]
    pub fn append<T>(out: &mut Vec<u8>, bytes: usize, write: impl FnOnce(&mut Pen<'_>) -> T) -> T {
        let start = out.len();
        out.resize(start + bytes + Self::SLACK_BYTES, 0);
        let mut pen = Pen(&mut out[start..]);
        let outcome = write(&mut pen);
        let left = pen.0.len();
        out.truncate(out.len() - left);
        outcome
    }

    /// Puts the first `size` bytes of `block`.
    #[inline(always)]
    pub fn block<const N: usize>(&mut self, block: &[u8; N], size: usize) -> Option<()> {
        *self.0.first_chunk_mut()? = *block;
        self.skip(size)
    }

    /// Puts one byte.
    #[inline(always)]
    pub fn byte(&mut self, byte: u8) -> Option<()> {
        self.block(&[byte], 1)
    }

    /// Puts the first `size` bytes of `source`. It is fastest if that has a whole block.
    #[inline(always)]
    pub fn bytes(&mut self, source: &[u8], size: usize) -> Option<()> {
        const HALF: usize = Pen::SLACK_BYTES / 2;
        match (
            source.first_chunk::<{ 2 * HALF }>(),
            self.0.first_chunk_mut::<{ 2 * HALF }>(),
        ) {
            (Some(block), Some(room)) if size <= block.len() => {
                room[..HALF].copy_from_slice(&block[..HALF]);
                if size > HALF {
                    room[HALF..].copy_from_slice(&block[HALF..]);
                }
            }
            _ => copy(source.get(..size)?, self.0.get_mut(..size)?),
        }
        self.skip(size)
    }

    #[inline(always)]
    fn skip(&mut self, size: usize) -> Option<()> {
        (size <= self.0.len()).then(|| self.0 = &mut std::mem::take(&mut self.0)[size..])
    }
}

/// If this were inlined, LLVM would turn the copy of a block beside it into the same call to `memcpy`.
#[inline(never)]
fn copy(from: &[u8], to: &mut [u8]) {
    to.copy_from_slice(from);
}
