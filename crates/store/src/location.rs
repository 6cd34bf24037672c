//! Where data lies.

use std::fmt;
use std::path::{Component, Path, PathBuf};
use std::str::FromStr;

/// A file or folder on this machine, or an object or prefix in S3.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location(pub(super) Address);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Address {
    /// Absolute, with links [resolved](resolve), so that one folder has one name.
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

    /// The name of its bucket, if it is in S3.
    pub fn bucket_name(&self) -> Option<&str> {
        match &self.0 {
            Address::Path(_) => None,
            Address::S3 { bucket, .. } => Some(bucket),
        }
    }

    /// Stands for S3 as a whole, in a command that names no folder. It cannot be read.
    pub fn any_bucket() -> Self {
        Self::bucket("")
    }

    /// The root of a bucket.
    pub(super) fn bucket(name: &str) -> Self {
        Self(Address::S3 {
            bucket: name.to_owned(),
            key: String::new(),
        })
    }

    /// The folder of this name. A folder's text ends with a slash, so a name inside can be appended
    /// to it.
    pub(crate) fn as_folder(&self) -> Self {
        let name = self.name();
        self.with_name(if name.is_empty() || name.ends_with('/') {
            name.to_owned()
        } else {
            format!("{name}/")
        })
    }

    /// The folder that holds a file of this name, and the file's name in it. Nothing if only a
    /// folder can have this name.
    pub fn as_file(&self) -> Option<(Self, &str)> {
        let (folder, file) = self
            .name()
            .split_at(self.name().rfind('/').map_or(0, |slash| slash + 1));
        (!file.is_empty()).then(|| (self.with_name(folder.to_owned()), file))
    }

    /// The folder that holds this file or folder, unless it is the root of a bucket or of the file
    /// system.
    pub fn parent(&self) -> Option<Self> {
        let (last, _) = self.name().char_indices().last()?;
        let end = self.name()[..last].rfind('/').map_or(0, |slash| slash + 1);
        (end > 0 || self.is_s3()).then(|| self.with_name(self.name()[..end].to_owned()))
    }

    /// Whether `other` is this folder, or is inside it.
    pub fn contains(&self, other: &Self) -> bool {
        let real = |location: &Self| match location.path() {
            Some(path) => format!("{}", resolve(path, |_, _| true).join("").display()),
            None => location.as_folder().to_string(),
        };
        real(other).starts_with(&real(self))
    }

    /// Its path, if it is on this machine.
    pub fn path(&self) -> Option<&Path> {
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

impl Location {
    /// Parses the name of a folder that may be about to be made. It refuses names that are legal,
    /// but are almost surely slips, and that other tools could not open afterwards.
    pub fn parse_output(text: &str) -> Result<Self, String> {
        let location = text.parse()?;
        match slip(text) {
            Some(problem) => Err(format!("{text:?} {problem}")),
            None => Ok(location),
        }
    }
}

fn slip(text: &str) -> Option<&'static str> {
    let key = text.strip_prefix("s3://");
    let name = key.unwrap_or(text);
    let any_part = |is_wrong: fn(&str) -> bool| name.split('/').any(is_wrong);
    Some(if text == "-" {
        "is no folder, and a result cannot go to standard output; name a folder"
    } else if text.starts_with('~') {
        "starts with a `~` that the shell did not expand; leave it unquoted, or write the path in full"
    } else if name.contains("//") {
        "has `//`, as when a variable is empty; put one slash between names"
    } else if name.contains('*') {
        "has a `*`; name one folder, with no wildcard"
    } else if name.contains(char::is_control) {
        "has a control character; remove it"
    } else if any_part(|part| part.trim() != part) {
        "has a name that starts or ends with a space; remove the space"
    } else if key.is_some() && any_part(|part| part == "." || part == "..") {
        "has `.` or `..` as a name, which S3 takes literally; write the prefix in full"
    } else {
        return None;
    })
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let refuse = |problem: &str| format!("{text:?} {problem}");
        let malformed = || refuse("is not a path, s3://bucket/key or s3://bucket/prefix/");
        if let Some(rest) = text.strip_prefix("s3://") {
            let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
            if bucket.is_empty() {
                return Err(malformed());
            }
            return Ok(Self(Address::S3 {
                bucket: bucket.to_owned(),
                key: key.to_owned(),
            }));
        }
        if let Some(meant) = meant_url(text) {
            return Err(refuse(&format!("is not an s3:// URL; write {meant:?}")));
        }
        if text
            .split_once("://")
            .is_some_and(|(scheme, _)| !scheme.contains('/'))
        {
            return Err(malformed());
        }
        let path = std::path::absolute(text).map_err(|_| malformed())?;
        let path = resolve(&path, keeps_partitions);
        let path = path.into_os_string().into_string();
        let path =
            path.map_err(|path| refuse(&format!("leads to {path:?}, which is not UTF-8")))?;
        Ok(Self(Address::Path(path)))
    }
}

/// The URL that was probably meant by one in capitals, with Hadoop's scheme, or with a slash too
/// few.
fn meant_url(text: &str) -> Option<String> {
    let (scheme, rest) = text.split_once(':')?;
    let is_s3 = ["s3", "s3a", "s3n"].contains(&scheme.trim().to_lowercase().as_str());
    is_s3.then(|| format!("s3://{}", rest.trim_start_matches('/')))
}

/// Like `canonicalize`, for a path whose end need not exist yet. A link to a file keeps its own
/// name, and so does a folder unless its real path `may_replace` it.
fn resolve(path: &Path, may_replace: fn(&Path, &Path) -> bool) -> PathBuf {
    let real = |path: &Path| path.canonicalize().ok().filter(|real| real.is_dir());
    path.components()
        .fold(PathBuf::new(), |mut path, component| {
            if component == Component::ParentDir {
                path = real(&path).unwrap_or(path);
                path.pop();
            } else {
                path.push(component);
            }
            let real = real(&path).filter(|real| may_replace(real, &path));
            real.unwrap_or(path)
        })
}

/// Whether `real` has each `name=value` of `path`, which is a column of the rows below it.
fn keeps_partitions(real: &Path, path: &Path) -> bool {
    path.iter()
        .filter(|name| name.as_encoded_bytes().contains(&b'='))
        .all(|name| real.iter().any(|other| other == name))
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Address::Path(path) => f.write_str(path),
            Address::S3 { bucket, key } => write!(f, "s3://{bucket}/{key}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slip_in_an_output_is_refused_and_quoted() {
        for text in [
            "-",
            "~/x",
            "out ",
            "out /",
            "out/*",
            "a//b",
            "s3://b/x//",
            "s3://b//x",
            "s3://b/x/ ",
            "s3://b/x\r",
            "s3://b/../x",
        ] {
            let error = Location::parse_output(text).unwrap_err();
            assert!(error.starts_with(&format!("{text:?} ")), "{error}");
            // What is already there under such a name can still be read and removed.
            assert!(text.parse::<Location>().is_ok());
        }
        for text in [
            "./-",
            "../week 1/",
            "/tmp/a~",
            "s3://b",
            "s3://b/day=1/größer/",
        ] {
            assert!(Location::parse_output(text).is_ok(), "{text}");
        }
    }

    #[test]
    fn another_spelling_of_the_scheme_gets_a_suggestion() {
        for text in ["S3://b/k", "s3a://b/k", "s3n://b/k", "s3:/b/k", " s3://b/k"] {
            let error = text.parse::<Location>().unwrap_err();
            assert!(error.ends_with(r#"write "s3://b/k""#), "{error}");
        }
    }
}
