//! Where data lies.

use std::fmt;
use std::path::{Component, Path, PathBuf};
use std::str::FromStr;

/// A file or folder on this machine, or an object or prefix in S3.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location(pub(super) Address);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Address {
    /// Absolute, with links resolved, so that one folder has one name.
    Path(String),
    S3 {
        bucket: String,
        key: String,
    },
}

impl Location {
    /// Whether it is in S3.
    pub fn is_s3(&self) -> bool {
        matches!(self.0, Address::S3 { .. })
    }

    /// The root of a bucket.
    pub(super) fn bucket(name: &str) -> Self {
        Self(Address::S3 {
            bucket: name.to_owned(),
            key: String::new(),
        })
    }

    /// The folder of this name. A folder's text ends with a slash, so a name inside can be appended to it.
    pub(crate) fn as_folder(&self) -> Self {
        let name = self.name();
        self.with_name(if name.is_empty() || name.ends_with('/') {
            name.to_owned()
        } else {
            format!("{name}/")
        })
    }

    /// The folder that holds a file of this name, and the file's name in it. Nothing if only a folder can have this name.
    pub(crate) fn as_file(&self) -> Option<(Self, &str)> {
        let (folder, file) = self
            .name()
            .split_at(self.name().rfind('/').map_or(0, |slash| slash + 1));
        (!file.is_empty()).then(|| (self.with_name(folder.to_owned()), file))
    }

    /// Whether `other` is this folder, or is inside it.
    pub(crate) fn contains(&self, other: &Self) -> bool {
        other
            .as_folder()
            .to_string()
            .starts_with(&self.as_folder().to_string())
    }

    pub(crate) fn path(&self) -> Option<&Path> {
        (!self.is_s3()).then(|| Path::new(self.name()))
    }

    fn name(&self) -> &str {
        let (Address::Path(name) | Address::S3 { key: name, .. }) = &self.0;
        name
    }

    fn with_name(&self, name: String) -> Self {
        Self(match &self.0 {
            Address::Path(_) => Address::Path(name),
            Address::S3 { bucket, .. } => Address::S3 {
                bucket: bucket.clone(),
                key: name,
            },
        })
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const EXPECTED: &str = "expected a path, s3://bucket/key or s3://bucket/prefix/";
        match text.split_once("://") {
            Some(("s3", rest)) => {
                let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
                let address = Address::S3 {
                    bucket: bucket.to_owned(),
                    key: key.to_owned(),
                };
                if bucket.is_empty() {
                    Err(EXPECTED.to_owned())
                } else {
                    Ok(Self(address))
                }
            }
            Some((scheme, _)) if !scheme.contains('/') => Err(EXPECTED.to_owned()),
            None if text.starts_with("s3:") => Err(EXPECTED.to_owned()),
            _ => {
                let path = resolve(&std::path::absolute(text).map_err(|_| EXPECTED)?);
                let path = path
                    .into_os_string()
                    .into_string()
                    .map_err(|path| format!("{path:?} is not UTF-8"))?;
                Ok(Self(Address::Path(path)))
            }
        }
    }
}

/// Like `canonicalize`, for a path whose end need not exist yet. A link to a file keeps its own name.
fn resolve(path: &Path) -> PathBuf {
    path.components()
        .fold(PathBuf::new(), |mut path, component| {
            if component == Component::ParentDir {
                path.pop();
            } else {
                path.push(component);
            }
            path.canonicalize()
                .ok()
                .filter(|real| real.is_dir())
                .unwrap_or(path)
        })
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Address::Path(path) => f.write_str(path),
            Address::S3 { bucket, key } => write!(f, "s3://{bucket}/{key}"),
        }
    }
}
