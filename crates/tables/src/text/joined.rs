//! Finding a compressed file that was appended to text, as `cat a.log a.log.2.gz` does.

use memchr::memmem;

use super::fault::Stop;
use super::scanner::find_not_utf8;

/// What each compression starts with, and its name.
const SIGNATURES: [(&[u8], &str); 5] = [
    (b"\x1f\x8b\x08", "gzip"),
    (b"\x28\xb5\x2f\xfd", "zstd"),
    (b"\xfd7zXZ\0", "xz"),
    (b"BZh", "bzip2"),
    (b"\x04\x22\x4d\x18", "LZ4"),
];

/// How many bytes from the start of a signature may show that it is not just mentioned.
const JUDGED_BYTES: usize = 64;

/// Where compressed bytes first start in `text` from `start`, and the fault. Unless they may be
/// `anywhere`, they must start a line, since a field may hold such bytes.
pub fn find(text: &[u8], start: usize, anywhere: bool) -> Option<(usize, Stop)> {
    find_not_utf8(&text[start..], false)?;
    let is_start = |&at: &usize| {
        let judged = &text[at..text.len().min(at + JUDGED_BYTES)];
        let line = judged.split(|&byte| byte == b'\n').next();
        (anywhere || at == start || text[at - 1] == b'\n')
            && (!judged.starts_with(b"BZh") || judged.get(4..10) == Some(b"1AY&SY"))
            && line.is_some_and(|line| find_not_utf8(line, false).is_some())
    };
    let first = |(signature, codec)| {
        let mut places = memmem::find_iter(&text[start..], signature).map(|at| start + at);
        Some((places.find(is_start)?, codec))
    };
    let (at, codec) = SIGNATURES.into_iter().filter_map(first).min()?;
    let what = format!(
        "bytes that are compressed with {codec} follow text, so files were joined here. Keep them \
         apart, or decompress them before they are joined"
    );
    Some((at, Stop::fault(at, what)))
}
