//! Choosing files by their paths.

use regex::RegexSet;
use serde::{Deserialize, Serialize};

use super::{Glob, Refusal, StoredRoster};

/// Which files under an INPUT count, by their paths relative to it. As in the AWS CLI, `*` matches
/// `/` too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    /// A file must match one of these, if there are any.
    pub include: Vec<Glob>,
    /// It must match none of these.
    pub exclude: Vec<Glob>,
    /// The files themselves, if they have been chosen already. Nothing is listed then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub roster: Option<Box<StoredRoster>>,
}

/// A [`Filter`] at work on the INPUTs of one job. It keeps track of what each pattern has matched.
#[derive(Debug)]
pub struct Matcher {
    /// The patterns that include, and then those that exclude.
    patterns: Vec<Pattern>,
    set: RegexSet,
    /// How many of them include.
    includes: usize,
}

#[derive(Debug)]
struct Pattern {
    glob: Glob,
    used: PatternUse,
}

/// What a pattern has matched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatternUse {
    has_matched: bool,
    /// An INPUT that is a result, of whose files it matches only some.
    divides: Option<String>,
}

impl Filter {
    /// Fails only for patterns too large to compile.
    pub fn matcher(&self) -> Result<Matcher, Refusal> {
        let globs = || self.include.iter().chain(&self.exclude);
        let pattern = |glob: &Glob| Pattern {
            glob: glob.clone(),
            used: PatternUse::default(),
        };
        Ok(Matcher {
            patterns: globs().map(pattern).collect(),
            set: RegexSet::new(globs().map(Glob::regex))
                .map_err(|error| Refusal::Pattern(error.to_string()))?,
            includes: self.include.len(),
        })
    }
}

impl Matcher {
    /// Whether a file at `path` would count.
    pub fn selects(&self, path: &str) -> bool {
        self.is_selection(&self.matches(path))
    }

    /// Whether a pattern that includes has this `ending`.
    pub(super) fn includes_ending(&self, ending: &str) -> bool {
        let mut includes = self.patterns[..self.includes].iter();
        includes.any(|it| it.glob.to_string().ends_with(ending))
    }

    /// Whether any file in `folder`, whose name ends with a slash, might count.
    pub fn may_select_in(&self, folder: &str) -> bool {
        let includes = &self.patterns[..self.includes];
        let excludes_all =
            |at: usize| at >= self.includes && self.patterns[at].glob.is_open_ended();
        (includes.is_empty() || includes.iter().any(|it| it.glob.may_match_in(folder)))
            && !self.matches(folder).into_iter().any(excludes_all)
    }

    /// Whether an entry at `path` that cannot be opened, and may be a folder, might hide a file that
    /// counts. A pattern that excludes its own name leaves it out.
    pub fn may_miss(&self, path: &str) -> bool {
        let is_excluded = self.matches(path).iter().any(|&at| at >= self.includes);
        !is_excluded && self.may_select_in(&format!("{path}/"))
    }

    /// Whether the file at `path` counts. The patterns that match it have then been of use.
    pub fn offer(&mut self, path: &str) -> bool {
        let matches = self.matches(path);
        for &at in &matches {
            self.patterns[at].used.has_matched = true;
        }
        self.is_selection(&matches)
    }

    /// Takes note of the `parts` of the INPUT at `url`, which is a result and so is taken whole.
    pub(super) fn pass_over(&mut self, url: &str, parts: &[&str]) {
        let mut counts = vec![0; self.patterns.len()];
        for at in parts.iter().flat_map(|part| self.matches(part)) {
            counts[at] += 1;
        }
        for (pattern, count) in self.patterns.iter_mut().zip(counts) {
            if count == parts.len() {
                pattern.used.has_matched |= count > 0;
            } else if count > 0 {
                pattern.used.divides = Some(url.to_owned());
            }
        }
    }

    /// What each pattern has matched so far.
    pub fn uses(&self) -> Vec<PatternUse> {
        self.patterns.iter().map(|it| it.used.clone()).collect()
    }

    /// Takes in what each has matched among other files.
    pub(super) fn add_uses(&mut self, uses: Vec<PatternUse>) {
        for (Pattern { used, .. }, other) in self.patterns.iter_mut().zip(uses) {
            used.has_matched |= other.has_matched;
            used.divides = other.divides.or(used.divides.take());
        }
    }

    /// Once all files have been offered, refuses a pattern that has not done what it was meant to:
    /// it includes nothing, or all that it matches is some of a result.
    pub fn finish(&self) -> Result<(), Refusal> {
        for (at, pattern) in self.patterns.iter().enumerate() {
            match &pattern.used.divides {
                _ if pattern.used.has_matched => {}
                Some(result) => return Err(Refusal::PartOfResult(result.clone())),
                None if at < self.includes => {
                    return Err(Refusal::Unmatched(pattern.glob.clone().into()));
                }
                None => {}
            }
        }
        Ok(())
    }

    /// The numbers of the patterns that match `path`.
    fn matches(&self, path: &str) -> Vec<usize> {
        self.set.matches(path).into_iter().collect()
    }

    fn is_selection(&self, matches: &[usize]) -> bool {
        (self.includes == 0 || !matches.is_empty()) && matches.iter().all(|&at| at < self.includes)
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
            (
                &["**/[a-b].dat"],
                &[r"\\x61.dat"],
                &["a.dat", "day=1/b.dat"],
            ),
        ] {
            let filter = Filter {
                include: globs(include),
                exclude: globs(exclude),
                roster: None,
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
