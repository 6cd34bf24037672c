//! Recognising files that are plainly not fixed-width records.
//!
//! Any bytes can be records, and any file can be misnamed, so it takes the name and the first bytes together.

use super::Layout;

/// A file whose name suggests another format.
#[derive(Clone, Copy, Debug)]
pub struct Suspect(Format);

#[derive(Clone, Copy, Debug)]
enum Format {
    Magic {
        bytes: &'static [u8],
        what: &'static str,
    },
    Lines {
        what: &'static str,
    },
}

impl Suspect {
    /// The format that the extension of `name` suggests, if any.
    pub fn by_name(name: &str) -> Option<Self> {
        let magic = |bytes, what| Format::Magic { bytes, what };
        Some(Self(
            match name.rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
                "gz" | "gzip" | "tgz" => magic(b"\x1f\x8b", "gzip-compressed"),
                "zst" | "zstd" => magic(b"\x28\xb5\x2f\xfd", "Zstandard-compressed"),
                "bz2" => magic(b"BZh", "bzip2-compressed"),
                "xz" => magic(b"\xfd7zXZ", "xz-compressed"),
                "lz4" => magic(b"\x04\x22\x4d\x18", "LZ4-compressed"),
                "sz" | "snappy" => magic(b"\xff\x06\0\0sNaPpY", "Snappy-compressed"),
                "zip" | "xlsx" => magic(b"PK\x03\x04", "a compressed zip archive"),
                "7z" => magic(b"7z\xbc\xaf", "a compressed 7z archive"),
                "parquet" | "parq" | "pq" => magic(b"PAR1", "a Parquet file"),
                "orc" => magic(b"ORC", "an ORC file"),
                "avro" => magic(b"Obj\x01", "an Avro file"),
                "arrow" | "feather" => magic(b"ARROW1", "an Arrow file"),
                "csv" | "tsv" => Format::Lines { what: "CSV text" },
                "json" | "jsonl" | "ndjson" => Format::Lines { what: "JSON text" },
                "txt" | "log" => Format::Lines { what: "text" },
                _ => return None,
            },
        ))
    }

    /// How many of the file's first bytes [`confirm`](Self::confirm) wants to see.
    pub fn evidence_bytes(layout: &Layout) -> u64 {
        (2 * layout.record_size() as u64).max(8192)
    }

    /// Says what the file is, if its first bytes agree with its name.
    pub fn confirm(self, layout: &Layout, start: &[u8]) -> Option<String> {
        match self.0 {
            Format::Magic { bytes, what } => start.starts_with(bytes).then(|| what.to_owned()),
            Format::Lines { what } => {
                let is_text = !start
                    .iter()
                    .any(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace());
                let size = layout.record_size();
                let lines = start
                    .split_inclusive(|&byte| byte == b'\n')
                    .filter(|line| line.ends_with(b"\n"));
                let (number, line) = lines
                    .enumerate()
                    .find(|(_, line)| is_text && line.len() != size)?;
                Some(format!(
                    "{what} whose line {} has {} bytes and not the record size, {size}",
                    number + 1,
                    line.len()
                ))
            }
        }
    }
}
