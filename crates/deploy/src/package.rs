//! Checks that a binary will start on Lambda's `provided.al2023`, and zips it.

use std::fmt;
use std::io::{Cursor, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use object::read::elf::{Dyn, ElfFile64};
use object::{LittleEndian, Object};
use sha2::{Digest, Sha256};
use skysort_engine::invoker::VERSION_MARKER;
use zip::write::SimpleFileOptions;

use crate::Error;

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// Amazon Linux 2023 has glibc 2.34.
const NEWEST_GLIBC_MINOR: u32 = 34;
const SYSTEM_LIBRARIES: [&str; 7] = [
    "ld-linux-",
    "libc.so.6",
    "libdl.so.2",
    "libgcc_s.so.1",
    "libm.so.6",
    "libpthread.so.0",
    "librt.so.1",
];
/// Lambda's limits for a package that is uploaded directly.
const MAX_ZIPPED_BYTES: usize = 50 << 20;
const MAX_UNZIPPED_BYTES: usize = 250 << 20;

/// A processor that Lambda offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Architecture {
    /// Intel and AMD.
    X86_64,
    /// Graviton.
    Arm64,
}

impl Architecture {
    pub(crate) fn lambda_name(self) -> &'static str {
        match self {
            Self::X86_64 => "x86_64",
            Self::Arm64 => "arm64",
        }
    }
}

impl FromStr for Architecture {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        [Self::X86_64, Self::Arm64]
            .into_iter()
            .find(|it| it.lambda_name() == name)
            .ok_or("expected x86_64 or arm64")
    }
}

impl fmt::Display for Architecture {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.lambda_name())
    }
}

/// A checked worker, ready to upload.
#[derive(Clone, Debug)]
pub(crate) struct Package {
    pub path: PathBuf,
    pub architecture: Architecture,
    pub zip: Vec<u8>,
}

impl Package {
    pub fn read(path: &Path, wanted: Option<Architecture>) -> Result<Self, Error> {
        let read = || -> Result<Self, Box<dyn std::error::Error>> {
            let binary = std::fs::read(path)?;
            let architecture = check_platform(&binary)?;
            if let Some(wanted) = wanted.filter(|wanted| *wanted != architecture) {
                return Err(format!("it is built for {architecture}, not {wanted}").into());
            }
            check_version(&binary)?;
            let zip = zip(&binary)?;
            if zip.len() > MAX_ZIPPED_BYTES || binary.len() > MAX_UNZIPPED_BYTES {
                return Err(
                    "it is over Lambda's limit of 250 MiB, or 50 MiB zipped; use a release build"
                        .into(),
                );
            }
            Ok(Self {
                path: path.to_owned(),
                architecture,
                zip,
            })
        };
        read().map_err(|reason| Error::BadWorker {
            path: path.to_owned(),
            reason: reason.to_string(),
        })
    }

    /// As Lambda reports it in `CodeSha256`.
    pub fn sha256(&self) -> String {
        BASE64_STANDARD.encode(Sha256::digest(&self.zip))
    }
}

fn check_platform(binary: &[u8]) -> Result<Architecture, Box<dyn std::error::Error>> {
    let elf = ElfFile64::<LittleEndian>::parse(binary)
        .map_err(|_| "it is not a 64-bit Linux executable")?;
    let architecture = match elf.architecture() {
        object::Architecture::X86_64 => Architecture::X86_64,
        object::Architecture::Aarch64 => Architecture::Arm64,
        other => {
            return Err(
                format!("it is built for {other:?}, and Lambda has x86_64 and arm64").into(),
            );
        }
    };
    let sections = elf.elf_section_table();
    if let Some((entries, strings)) = sections.dynamic(LittleEndian, binary)? {
        let strings = sections.strings(LittleEndian, binary, strings)?;
        for entry in entries
            .iter()
            .filter(|entry| entry.d_tag(LittleEndian) == object::elf::DT_NEEDED)
        {
            let library = str::from_utf8(entry.string(LittleEndian, strings)?)?;
            if !SYSTEM_LIBRARIES
                .iter()
                .any(|system| library.starts_with(system))
            {
                return Err(format!("it needs {library}, which Lambda may lack").into());
            }
        }
    }
    if let Some((needs, strings)) = sections.gnu_verneed(LittleEndian, binary)? {
        let strings = sections.strings(LittleEndian, binary, strings)?;
        for need in needs {
            for version in need?.1 {
                check_symbol_version(str::from_utf8(version?.name(LittleEndian, strings)?)?)?;
            }
        }
    }
    Ok(architecture)
}

fn check_symbol_version(name: &str) -> Result<(), String> {
    let minor = name
        .strip_prefix("GLIBC_2.")
        .and_then(|rest| rest.split('.').next()?.parse::<u32>().ok());
    // The GLIBC_ABI_ names are all newer than 2.34.
    if minor.is_some_and(|minor| minor > NEWEST_GLIBC_MINOR) || name.starts_with("GLIBC_ABI_") {
        return Err(format!(
            "it needs {name}, and Lambda has glibc 2.{NEWEST_GLIBC_MINOR}"
        ));
    }
    Ok(())
}

fn check_version(binary: &[u8]) -> Result<(), String> {
    // The black box keeps the marker whole in this binary, and keeps a second copy of its label
    // out.
    let marker = std::hint::black_box(VERSION_MARKER);
    let label = &marker[..marker.len() - VERSION.len() - 1];
    let start =
        memchr::memmem::find(binary, label.as_bytes()).ok_or("it is not skysort")? + label.len();
    let version: String = binary[start..]
        .iter()
        .take(64)
        .take_while(|byte| **byte != b';')
        .map(|it| char::from(*it))
        .collect();
    if version == VERSION {
        Ok(())
    } else {
        Err(format!("it is version {version}, and this is {VERSION}"))
    }
}

/// The same binary always gives the same bytes, so an unchanged worker is not uploaded again.
fn zip(binary: &[u8]) -> zip::result::ZipResult<Vec<u8>> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default()
        .unix_permissions(0o755)
        .last_modified_time(zip::DateTime::default());
    archive.start_file("bootstrap", options)?;
    archive.write_all(binary)?;
    Ok(archive.finish()?.into_inner())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_version_is_read_from_the_marker() {
        assert_eq!(
            check_version(&std::fs::read(std::env::current_exe().unwrap()).unwrap()),
            Ok(())
        );
        let other = check_version(VERSION_MARKER.replace(VERSION, "0.0.1").as_bytes());
        assert_eq!(
            other,
            Err(format!("it is version 0.0.1, and this is {VERSION}"))
        );
        assert_eq!(
            check_version(b"something else"),
            Err("it is not skysort".to_owned())
        );
    }

    #[test]
    fn a_newer_glibc_is_refused() {
        for (name, runs) in [
            ("GLIBC_2.2.5", true),
            ("GLIBC_2.34", true),
            ("GCC_4.2.0", true),
            ("GLIBC_2.39", false),
        ] {
            assert_eq!(check_symbol_version(name).is_ok(), runs, "{name}");
        }
    }

    #[test]
    fn a_mac_binary_is_refused() {
        let error = check_platform(b"\xcf\xfa\xed\xfe\x0c\0\0\x01").unwrap_err();
        assert_eq!(error.to_string(), "it is not a 64-bit Linux executable");
    }
}
