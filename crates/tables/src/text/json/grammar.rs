//! Checking JSON against the grammar of RFC 8259, without building anything.
//!
//! Each function is given where something starts in `text`, and returns where it ends. Its error is
//! the first place that cannot belong to it, which is the end of the text if that was cut short.

use std::ops::Range;

use wide::u8x16;

/// Where something ends, or else where it went wrong.
pub type Skipped<T = usize> = Result<T, usize>;

#[inline(always)]
pub fn is_space(byte: u8) -> bool {
    byte <= b' ' && matches!(byte, b' ' | b'\n' | b'\r' | b'\t')
}

#[inline(always)]
pub fn skip_space(text: &[u8], mut at: usize) -> usize {
    while text.get(at).is_some_and(|&byte| is_space(byte)) {
        at += 1;
    }
    at
}

/// Skips a member's name and its colon, with the space around both. Also returns where the name is.
#[inline(always)]
pub fn skip_name(text: &[u8], at: usize) -> Skipped<(Range<usize>, usize)> {
    let start = skip_space(text, at);
    let end = skip_string(text, skip_byte(text, start, b'"')?)?;
    let after_colon = skip_byte(text, skip_space(text, end), b':')?;
    Ok((start..end, skip_space(text, after_colon)))
}

#[inline(always)]
pub fn skip_value(text: &[u8], at: usize) -> Skipped {
    match text.get(at) {
        Some(b'{' | b'[') => skip_nested(text, at),
        _ => skip_scalar(text, at),
    }
}

#[inline(always)]
fn skip_scalar(text: &[u8], at: usize) -> Skipped {
    match text.get(at) {
        Some(b'"') => skip_string(text, at + 1),
        Some(b'0'..=b'9') => skip_number(text, at),
        // Python writes these three for the floats that JSON does not have.
        Some(b'N') => skip_word(text, at, b"NaN"),
        Some(b'I') => skip_word(text, at, b"Infinity"),
        Some(b'-') if text.get(at + 1) == Some(&b'I') => skip_word(text, at, b"-Infinity"),
        Some(b'-') => skip_number(text, at + 1),
        Some(b't') => skip_word(text, at, b"true"),
        Some(b'f') => skip_word(text, at, b"false"),
        _ => skip_word(text, at, b"null"),
    }
}

/// Skips an object or an array, of any depth.
fn skip_nested(text: &[u8], mut at: usize) -> Skipped {
    let mut open = Brackets::default();
    loop {
        // A value starts here.
        if let Some(&bracket @ (b'{' | b'[')) = text.get(at) {
            open.push(bracket == b'{');
            at = skip_space(text, at + 1);
            if text.get(at) != Some(&open.closer()) {
                at = skip_to_value(text, at, &open)?;
                continue;
            }
        } else {
            at = skip_space(text, skip_scalar(text, at)?);
        }
        while text.get(at) == Some(&open.closer()) {
            if open.pop() == 0 {
                return Ok(at + 1);
            }
            at = skip_space(text, at + 1);
        }
        at = skip_to_value(text, skip_byte(text, at, b',')?, &open)?;
    }
}

/// Skips what stands before a value, inside the innermost of the `open` brackets.
#[inline(always)]
fn skip_to_value(text: &[u8], at: usize, open: &Brackets) -> Skipped {
    match open.closer() {
        b'}' => Ok(skip_name(text, at)?.1),
        _ => Ok(skip_space(text, at)),
    }
}

/// A stack of open brackets, with a set bit for each brace. It allocates only beyond 64 of them.
#[derive(Default)]
struct Brackets {
    depth: usize,
    inner: u64,
    outer: Vec<u64>,
}

impl Brackets {
    fn push(&mut self, is_brace: bool) {
        if self.depth > 0 && self.depth.is_multiple_of(64) {
            self.outer.push(self.inner);
        }
        self.inner = self.inner << 1 | u64::from(is_brace);
        self.depth += 1;
    }

    /// Closes the innermost, and returns how many are left.
    fn pop(&mut self) -> usize {
        self.inner >>= 1;
        self.depth -= 1;
        if self.depth.is_multiple_of(64) {
            self.inner = self.outer.pop().unwrap_or(0);
        }
        self.depth
    }

    fn closer(&self) -> u8 {
        if self.inner & 1 == 1 { b'}' } else { b']' }
    }
}

#[inline(always)]
pub fn skip_byte(text: &[u8], at: usize, byte: u8) -> Skipped {
    if text.get(at) == Some(&byte) {
        Ok(at + 1)
    } else {
        Err(at.min(text.len()))
    }
}

#[inline(always)]
fn skip_word(text: &[u8], at: usize, word: &[u8]) -> Skipped {
    if text.get(at..).is_some_and(|rest| rest.starts_with(word)) {
        return Ok(at + word.len());
    }
    (word.iter()).try_fold(at, |at, &byte| skip_byte(text, at, byte))
}

/// Skips a number, after its sign.
#[inline(always)]
fn skip_number(text: &[u8], at: usize) -> Skipped {
    let mut at = skip_byte(text, at, b'0').or_else(|_| skip_digits(text, at))?;
    if text.get(at) == Some(&b'.') {
        at = skip_digits(text, at + 1)?;
    }
    if let Some(b'e' | b'E') = text.get(at) {
        let has_sign = matches!(text.get(at + 1), Some(b'+' | b'-'));
        at = skip_digits(text, at + 1 + usize::from(has_sign))?;
    }
    Ok(at)
}

/// Skips one digit or more.
#[inline(always)]
fn skip_digits(text: &[u8], at: usize) -> Skipped {
    let end = find(text, at, |bytes| !at_most(bytes - u8x16::splat(b'0'), 9));
    if end > at { Ok(end) } else { Err(at) }
}

/// Skips a string, after its opening quote.
#[inline(always)]
fn skip_string(text: &[u8], mut at: usize) -> Skipped {
    loop {
        at = skip_plain(text, at);
        match text.get(at) {
            Some(b'"') => return Ok(at + 1),
            Some(b'\\') => at = skip_escape(text, at + 1)?,
            _ => return Err(at),
        }
    }
}

/// Skips the bytes of a string that stand for themselves.
#[inline(always)]
pub fn skip_plain(text: &[u8], at: usize) -> usize {
    find(text, at, |bytes| {
        let is = |byte| bytes.simd_eq(u8x16::splat(byte));
        is(b'"') | is(b'\\') | at_most(bytes, 0x1f)
    })
}

/// Skips an escape, after its backslash.
fn skip_escape(text: &[u8], at: usize) -> Skipped {
    match text.get(at) {
        Some(b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't') => Ok(at + 1),
        Some(b'u') => {
            let is_wrong = |&at: &usize| !text.get(at).is_some_and(u8::is_ascii_hexdigit);
            (at + 1..at + 5).find(is_wrong).map_or(Ok(at + 5), Err)
        }
        _ => Err(at),
    }
}

#[inline(always)]
fn at_most(bytes: u8x16, limit: u8) -> u8x16 {
    bytes.min(u8x16::splat(limit)).simd_eq(bytes)
}

/// The first place from `at` that `test` picks. It must pick 0, which the text is padded with.
#[inline(always)]
fn find(text: &[u8], mut at: usize, test: impl Fn(u8x16) -> u8x16) -> usize {
    loop {
        let rest = &text[at..];
        let bytes = rest.first_chunk().copied().unwrap_or_else(|| padded(rest));
        let picked = test(u8x16::from_array(bytes)).to_bitmask();
        if picked != 0 {
            return at + picked.trailing_zeros() as usize;
        }
        at += bytes.len();
    }
}

#[cold]
pub fn padded<const N: usize>(rest: &[u8]) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..rest.len()].copy_from_slice(rest);
    bytes
}
