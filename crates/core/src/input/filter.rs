//! Choosing files by their paths.

pub use globset::Glob;
use globset::{GlobSet, GlobSetBuilder};
use serde::{Deserialize, Serialize};

use super::Refusal;

/// Which files under an INPUT count, by their paths relative to it. As in the AWS CLI, `*` matches
/// `/` too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// A file must match one of these, if there are any.
    pub include: Vec<Glob>,
    /// It must match none of these.
    pub exclude: Vec<Glob>,
}

/// A [`Filter`], ready for many paths.
#[derive(Debug)]
pub struct Matcher {
    include: GlobSet,
    exclude: GlobSet,
}

impl Filter {
    /// Fails only for patterns too large to compile.
    pub fn matcher(&self) -> Result<Matcher, Refusal> {
        let compile = |globs: &[Glob]| {
            let mut set = GlobSetBuilder::new();
            for glob in globs {
                set.add(glob.clone());
            }
            set.build()
                .map_err(|error| Refusal::Pattern(error.to_string()))
        };
        Ok(Matcher {
            include: compile(&self.include)?,
            exclude: compile(&self.exclude)?,
        })
    }
}

impl Matcher {
    /// Whether the file at `path` counts.
    pub fn selects(&self, path: &str) -> bool {
        (self.include.is_empty() || self.include.is_match(path)) && !self.excludes(path)
    }

    /// Whether the file at `path` is left out by name, and not just for want of being included.
    pub(super) fn excludes(&self, path: &str) -> bool {
        self.exclude.is_match(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_must_be_included_and_not_excluded() {
        let globs = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
        let paths = ["a.dat", "a.txt", "day=1/b.dat", "day=2/c.dat"];
        for (include, exclude, expected) in [
            (&[][..], &[][..], &paths[..]),
            (&["*.dat"], &[], &["a.dat", "day=1/b.dat", "day=2/c.dat"]),
            (&["a.*", "day=2/*"], &["*.txt"], &["a.dat", "day=2/c.dat"]),
            (&[], &["day={1,2}/*"], &["a.dat", "a.txt"]),
            (&["b.dat"], &[], &[]),
        ] {
            let filter = Filter {
                include: globs(include),
                exclude: globs(exclude),
            };
            let matcher = filter.matcher().unwrap();
            let selected: Vec<_> = paths
                .into_iter()
                .filter(|path| matcher.selects(path))
                .collect();
            assert_eq!(selected, expected);
        }
    }
}
