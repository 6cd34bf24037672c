//! Recognising files that are not fixed-width records, by their first bytes.
//!
//! Any bytes can be records, and among a million files of random ones, fifteen start with gzip's two bytes. So a
//! format's magic number is enough only if the file's name agrees. Otherwise the structure behind it must be right too.

use std::fmt;
use std::io::{self, ErrorKind, Read};

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::records::Layout;

/// How many of a file's first bytes it is judged by.
pub const HEAD_BYTES: usize = 8192;
/// What a Parquet file starts and ends with.
pub const PARQUET_MAGIC: &[u8] = b"PAR1";

/// Random bytes pass for this much UTF-8 text less than once in 10^20 times.
const FEWEST_TEXT_BYTES: usize = 64;
/// Likewise for text in any other encoding, where all that counts is the lack of control characters.
const FEWEST_LEGACY_TEXT_BYTES: usize = 512;
const TEXT_EXTENSIONS: &[&str] = &["csv", "tsv", "json", "jsonl", "ndjson", "txt", "log"];

/// What a file is, if it is not records of the job's layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foreign {
    description: String,
    /// The length of its lines, if they all have the same.
    pub likely_record_size: Option<usize>,
}

/// A binary format.
struct Signature {
    description: &'static str,
    extensions: &'static [&'static str],
    magic: &'static [u8],
    /// Whether a head that starts with the magic number goes on as the format demands.
    confirm: fn(&[u8]) -> bool,
}

/// With its confirmation, each matches random bytes less than once in 10^11 times.
const SIGNATURES: &[Signature] = &[
    Signature {
        description: "gzip-compressed",
        extensions: &["gz", "gzip", "tgz"],
        magic: b"\x1f\x8b",
        confirm: inflates,
    },
    Signature {
        description: "Zstandard-compressed",
        extensions: &["zst", "zstd"],
        magic: b"\x28\xb5\x2f\xfd",
        confirm: has_zstd_block,
    },
    Signature {
        description: "bzip2-compressed",
        extensions: &["bz2"],
        magic: b"BZh",
        confirm: |head| head.get(4..10) == Some(b"1AY&SY"),
    },
    Signature {
        description: "xz-compressed",
        extensions: &["xz"],
        magic: b"\xfd7zXZ",
        confirm: |_| true,
    },
    Signature {
        description: "LZ4-compressed",
        extensions: &["lz4"],
        magic: b"\x04\x22\x4d\x18",
        // The version and the reserved bits of the frame's flags and block descriptor.
        confirm: |head| matches!(head.get(4..6), Some([a, b]) if a & 0xc2 == 0x40 && b & 0xcf == 0x40),
    },
    Signature {
        description: "Snappy-compressed",
        extensions: &["sz", "snappy"],
        magic: b"\xff\x06\0\0sNaPpY",
        confirm: |_| true,
    },
    Signature {
        description: "a compressed zip archive",
        extensions: &["zip", "xlsx"],
        magic: b"PK\x03\x04",
        // The version that it needs, and its method, are small numbers.
        confirm: |head| matches!(head.get(4..10), Some([..64, _, _, _, ..100, 0])),
    },
    Signature {
        description: "a compressed 7z archive",
        extensions: &["7z"],
        magic: b"7z\xbc\xaf",
        confirm: |head| head.get(4..6) == Some(b"\x27\x1c"),
    },
    Signature {
        description: "a Parquet file",
        extensions: &["parquet", "parq", "pq"],
        magic: PARQUET_MAGIC,
        // The first page's header, in Thrift: an integer, which is the page's type, and then another.
        confirm: |head| matches!(head.get(4..7), Some([0x15, 0 | 2 | 4 | 6, 0x15])),
    },
    Signature {
        description: "an ORC file",
        extensions: &["orc"],
        // What follows depends on the compression, which only the footer names.
        magic: b"ORC",
        confirm: |_| false,
    },
    Signature {
        description: "an Avro file",
        extensions: &["avro"],
        magic: b"Obj\x01",
        confirm: |head| contains(head, b"avro."),
    },
    Signature {
        description: "an Arrow file",
        extensions: &["arrow", "feather"],
        magic: b"ARROW1",
        confirm: |head| head.get(6..8) == Some(b"\0\0"),
    },
    Signature {
        description: "a NumPy file",
        extensions: &["npy"],
        magic: b"\x93NUMPY",
        confirm: |_| true,
    },
    Signature {
        description: "UTF-16 text",
        extensions: TEXT_EXTENSIONS,
        magic: b"\xff\xfe",
        // It starts with sixteen ASCII characters.
        confirm: |head| {
            head.get(2..34)
                .is_some_and(|text| text.chunks(2).all(|unit| matches!(unit, [b'\t'..=b'~', 0])))
        },
    },
];

impl Foreign {
    /// Whether the `head` of a file leaves a doubt that its last [`HEAD_BYTES`] would settle.
    pub fn needs_tail(head: &[u8]) -> bool {
        head.starts_with(PARQUET_MAGIC) || head.starts_with(b"ORC")
    }

    /// Whether the extension of `name` is that of another format.
    pub fn is_suspect(name: &str) -> bool {
        has_extension(name, TEXT_EXTENSIONS)
            || SIGNATURES
                .iter()
                .any(|signature| has_extension(name, signature.extensions))
    }

    /// Judges the file `name` by its `head` and, if it [needs](Self::needs_tail) it, its `tail`.
    pub fn find(layout: &Layout, name: &str, head: &[u8], tail: &[u8]) -> Option<Self> {
        let head = &head[..head.len().min(HEAD_BYTES)];
        if is_text(name, head) {
            return Self::text(layout, head);
        }
        let signature = SIGNATURES.iter().find(|signature| {
            head.starts_with(signature.magic)
                && (has_extension(name, signature.extensions)
                    || (signature.confirm)(head)
                    || closes_with(tail, signature.magic))
        })?;
        Some(Self {
            description: signature.description.to_owned(),
            likely_record_size: None,
        })
    }

    /// Text is records if each line is one, or if it has no lines and is not JSON whose values cross records.
    fn text(layout: &Layout, head: &[u8]) -> Option<Self> {
        let size = layout.record_size();
        let what = if starts_as_json(head) {
            "JSON text"
        } else {
            "text"
        };
        let lines: Vec<_> = head
            .split_inclusive(|&byte| byte == b'\n')
            .filter(|line| line.ends_with(b"\n"))
            .collect();
        let Some(first) = lines.first() else {
            let is_padded_json = layout
                .records(head)
                .all(|record| serde_json::from_slice::<IgnoredAny>(record).is_ok());
            return (starts_as_json(head) && !is_padded_json).then(|| Self {
                description: "JSON text".to_owned(),
                likely_record_size: None,
            });
        };
        let odd = lines.iter().position(|line| line.len() != size)?;
        let mut description = format!(
            "{what} whose line {} has {} bytes and not the record size, {size}",
            odd + 1,
            lines[odd].len()
        );
        let is_even = lines.len() > 1 && lines.iter().all(|line| line.len() == first.len());
        if is_even {
            let ending = if first.ends_with(b"\r\n") {
                "CRLF"
            } else {
                "LF"
            };
            description += &format!(
                "; its first {} lines all have {} bytes, counting their {ending}",
                lines.len(),
                first.len()
            );
        }
        Some(Self {
            description,
            likely_record_size: is_even.then_some(first.len()),
        })
    }
}

impl fmt::Display for Foreign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.description)
    }
}

fn has_extension(name: &str, extensions: &[&str]) -> bool {
    name.rsplit_once('.').is_some_and(|(_, found)| {
        extensions
            .iter()
            .any(|extension| found.eq_ignore_ascii_case(extension))
    })
}

fn contains(bytes: &[u8], wanted: &[u8]) -> bool {
    bytes.windows(wanted.len()).any(|window| window == wanted)
}

/// Parquet ends with its magic number, and ORC with its own and then the one byte of a length.
fn closes_with(tail: &[u8], magic: &[u8]) -> bool {
    tail.ends_with(magic)
        || tail
            .split_last()
            .is_some_and(|(_, rest)| rest.ends_with(magic))
}

fn is_text(name: &str, head: &[u8]) -> bool {
    if head
        .iter()
        .any(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace())
    {
        return false;
    }
    // The head may end within a character.
    let is_utf8 = str::from_utf8(head).map_or_else(|error| error.error_len().is_none(), |_| true);
    has_extension(name, TEXT_EXTENSIONS)
        || head.len() >= FEWEST_LEGACY_TEXT_BYTES
        || head.len() >= FEWEST_TEXT_BYTES && is_utf8
}

/// Whether `head` starts with a JSON value, or the start of one, that has a named field.
fn starts_as_json(head: &[u8]) -> bool {
    let mut values = serde_json::Deserializer::from_slice(head).into_iter::<IgnoredAny>();
    let value = match values.next() {
        Some(Ok(_)) => &head[..values.byte_offset()],
        Some(Err(error)) if error.is_eof() => head,
        _ => return false,
    };
    matches!(value.trim_ascii_start().first(), Some(b'{' | b'[')) && contains(value, b"\":")
}

/// Whether `head` is a gzip member, or the start of one.
fn inflates(head: &[u8]) -> bool {
    // The header's extra flags and operating system, which a decoder ignores.
    if !matches!(head.get(8..10), Some([0 | 2 | 4, ..=19 | 255])) {
        return false;
    }
    let mut inflated = Vec::new();
    let result: io::Result<_> = flate2::bufread::GzDecoder::new(head)
        .take(8 * HEAD_BYTES as u64)
        .read_to_end(&mut inflated);
    match result {
        Ok(_) => true,
        Err(error) => error.kind() == ErrorKind::UnexpectedEof && !inflated.is_empty(),
    }
}

/// Whether a Zstandard frame's header has no reserved bit set, and is followed by that of a block of 128 KiB at most.
fn has_zstd_block(head: &[u8]) -> bool {
    let Some(&flags) = head.get(4) else {
        return false;
    };
    let has_window = flags & 0x20 == 0;
    let dictionary_bytes = [0, 1, 2, 4][usize::from(flags & 3)];
    let size_bytes = [usize::from(!has_window), 2, 4, 8][usize::from(flags >> 6)];
    let at = 5 + usize::from(has_window) + dictionary_bytes + size_bytes;
    let Some(&[a, b, c]) = head.get(at..at + 3) else {
        return false;
    };
    let block = u32::from_le_bytes([a, b, c, 0]);
    flags & 0x18 == 0 && block >> 1 & 3 != 3 && block >> 3 <= 128 << 10
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::rngs::StdRng;
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;
    use crate::records::{Generator, Keys};

    fn find(head: &[u8]) -> Option<Foreign> {
        Foreign::find(&Layout::default(), "no-extension", head, &[])
    }

    fn json_lines() -> String {
        (0..3000_u64)
            .map(|id| format!("{{\"id\":{},\"page\":\"/{id}\"}}\n", id.pow(3)))
            .collect()
    }

    #[test]
    fn formats_are_named_without_an_extension() {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        gzip.write_all(json_lines().as_bytes()).unwrap();
        let gzip = gzip.finish().unwrap();
        assert!(gzip.len() > HEAD_BYTES);
        for (head, words) in [
            (&gzip[..], "gzip"),
            (&gzip[..200], "gzip"),
            (b"\x28\xb5\x2f\xfd\x04\x58\x31\0\0hello\n", "Zstandard"),
            (b"\x04\x22\x4d\x18\x64\x40\xa7\x06\0\0\x80", "LZ4"),
            (b"PAR1\x15\x04\x15\x30\x15\x2e\x4c", "Parquet"),
            (
                b"\xff\xfei\0d\0,\0n\0a\0m\0e\0\r\0\n\x001\0,\0a\0n\0n\0e\0\r\0",
                "UTF-16",
            ),
            (b"PK\x03\x04\x14\0\0\0\x08\0", "zip"),
            (json_lines().as_bytes(), "JSON text whose line 1 has 21"),
            (json_lines().replace('\n', "").as_bytes(), "JSON text"),
        ] {
            let foreign = find(head).expect(words);
            assert!(foreign.to_string().contains(words), "{foreign}");
            assert_eq!(foreign.likely_record_size, None);
        }
    }

    #[test]
    fn the_tail_settles_what_the_head_cannot() {
        let head = b"ORC\x11\0\0\x0a\x06";
        assert!(Foreign::needs_tail(head));
        let judge = |tail| Foreign::find(&Layout::default(), "x", head, tail);
        assert!(judge(b"\x82\xf4\x03\x03ORC\x18").is_some());
        assert_eq!(judge(b"\x01\x02\x03\x04"), None);
    }

    #[test]
    fn even_lines_suggest_a_record_size() {
        let crlf = format!("{}\r\n", "x".repeat(99)).repeat(100);
        assert_eq!(find(crlf.as_bytes()).unwrap().likely_record_size, Some(101));
        let layout = Layout::new(101, 0, 10).unwrap();
        assert_eq!(Foreign::find(&layout, "x.dat", crlf.as_bytes(), &[]), None);
    }

    #[test]
    fn random_records_pass_however_they_start() {
        let mut random = StdRng::seed_from_u64(1);
        let mut record = [0; 100];
        for start in [&b""[..], b"\x1f\x8b", b"{", b"{\"", b"BZh"] {
            for _ in 0..1_000_000 {
                random.fill_bytes(&mut record);
                record[..start.len()].copy_from_slice(start);
                assert_eq!(find(&record), None, "{record:?}");
            }
        }
    }

    #[test]
    fn printable_records_pass_with_or_without_line_endings() {
        let mut random = StdRng::seed_from_u64(2);
        for start in [&b""[..], b"{", b"{\"", b"PAR1", b"ARROW1"] {
            for ending in [&b""[..], b"\r\n"] {
                let mut head: Vec<u8> = (0..8000).map(|_| random.random_range(32..127)).collect();
                head[..start.len()].copy_from_slice(start);
                for record in head.chunks_mut(100) {
                    record[100 - ending.len()..].copy_from_slice(ending);
                }
                assert_eq!(find(&head), None);
            }
        }
    }

    #[test]
    fn generated_records_pass() {
        for (_, keys) in Keys::ALL {
            for (size, key_offset) in [(100, 0), (100, 90), (10, 0), (20_000, 5)] {
                let layout = Layout::new(size, key_offset, 10).unwrap();
                let generator = Generator {
                    keys,
                    seed: 1,
                    records: 100,
                };
                let mut records = vec![0; 100 * size];
                generator.fill(&layout, 0, &mut records);
                assert_eq!(Foreign::find(&layout, "data.dat", &records, &[]), None);
            }
        }
    }
}
