//! Telling a hidden folder that a shell's `*` may have named from one that the user has.
//!
//! A shell leaves no trace of a pattern but its matches. So two INPUTs are taken to come from one,
//! unless the narrowest pattern for both also matches something that is not named.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use skysort_core::input::{Refusal, Roster, is_hidden};
use skysort_core::names::RECORDS;

use super::Inputs;
use crate::store::Location;

/// A local INPUT that holds data.
struct Named<'a> {
    path: PathBuf,
    roster: &'a Roster,
    is_result: bool,
}

/// Refuses `inputs`, which stand for `rosters`, if one pattern may have led both into a hidden
/// folder and to something beside it. No shell expands a pattern in S3.
pub(super) fn check(
    inputs: &Inputs,
    rosters: &[Roster],
    are_results: &[bool],
) -> Result<(), Refusal> {
    let all = inputs.locations.iter().filter_map(Location::path).collect();
    let check_as = |path_of: &dyn Fn(usize) -> Option<PathBuf>| {
        let named = (rosters.iter().enumerate())
            .filter(|(at, _)| !inputs.locations[*at].is_s3())
            .filter(|(_, roster)| roster.files.iter().any(|file| file.bytes > 0))
            .filter_map(|(at, roster)| {
                Some(Named {
                    path: path_of(at)?,
                    roster,
                    is_result: are_results[at],
                })
            });
        check_named(&Vec::from_iter(named), &all)
    };
    check_as(&|at| inputs.locations[at].path().map(Path::to_owned))?;
    // A link to a folder goes by that folder's name, but a pattern has matched its own.
    check_as(&|at| Location::unresolved(inputs.typed.get(at)?))
}

fn check_named(named: &[Named], all: &BTreeSet<&Path>) -> Result<(), Refusal> {
    // For each folder, the INPUTs that lead through each of its entries.
    let mut folders = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for input in named {
        for entry in input.path.ancestors() {
            if let Some(folder) = entry.parent() {
                let entries = folders.entry(folder).or_default();
                entries.entry(name(entry)).or_default().push(input);
            }
        }
    }
    for (folder, entries) in folders {
        let is_plain = |name: &str| !name.starts_with(['_', '.']);
        let is_visible = |name: &str| !is_hidden(&format!("{name}/"));
        for (hidden, inside) in entries.iter().filter(|it| it.0.starts_with('_')) {
            // A result is no writer's leftover, whatever its name.
            let inside = inside.iter().copied().filter(|it| !it.is_result);
            let column = hidden.split_once('=').map(|it| it.0);
            let beside = entries.iter().filter(|(name, others)| match column {
                Some(column) => is_plain(name) && others[0].lacks(column),
                None => is_visible(name),
            });
            let beside = beside.flat_map(|it| it.1).copied();
            if let Some(own) = inside.clone().next()
                && let Some(other) = beside.clone().next()
                && folder.join(hidden).is_dir()
                && may_share_a_pattern(folder, &own.path, &other.path, all)
                && are_alike(folder, inside, beside)
            {
                return Err(Refusal::MayBeStarred {
                    folder: format!("{}/", folder.join(hidden).display()),
                    beside: other.path.display().to_string(),
                });
            }
        }
    }
    Ok(())
}

impl Named<'_> {
    /// Whether it has a file that is no part of a result, and is in no partition of `column`.
    fn lacks(&self, column: &str) -> bool {
        let Roster { folder, files, .. } = self.roster;
        let partition = format!("/{column}=");
        let mut raw = files.iter().filter(|it| it.bytes > 0 && it.proof.is_none());
        raw.any(|file| !format!("{folder}{}", file.path).contains(&partition))
    }
}

fn name(path: &Path) -> &str {
    let name = path.file_name().and_then(|it| it.to_str());
    name.unwrap_or_default()
}

/// The names that lead from `folder` to `path`.
fn names<'a>(folder: &Path, path: &'a Path) -> Vec<&'a str> {
    let below = path.ancestors().take_while(|it| *it != folder);
    Vec::from_iter(below.map(name)).into_iter().rev().collect()
}

/// Whether one of `ours` lies as deep as one of `theirs`, as the matches of a `*` do, or has a name
/// in common with one below `folder`, as a copy that `**` has found does.
fn are_alike<'a>(
    folder: &Path,
    ours: impl Iterator<Item = &'a Named<'a>>,
    theirs: impl Iterator<Item = &'a Named<'a>>,
) -> bool {
    let (mut depths, mut known) = (BTreeSet::new(), BTreeSet::new());
    for path in ours.map(|it| names(folder, &it.path)) {
        depths.insert(path.len());
        known.extend(path);
    }
    (theirs.map(|it| names(folder, &it.path)))
        .any(|path| depths.contains(&path.len()) || path.iter().any(|it| known.contains(it)))
}

/// Whether a pattern below `folder` could give both `own` and `other`, and nothing that is not among
/// `all` the INPUTs.
fn may_share_a_pattern(folder: &Path, own: &Path, other: &Path, all: &BTreeSet<&Path>) -> bool {
    let (ours, mut theirs) = (names(folder, own), names(folder, other));
    if ours.len() != theirs.len() {
        // Only `**` reaches several depths. Had it named folders, they would hold each other.
        if own.is_dir() || other.is_dir() {
            return false;
        }
        theirs = vec![""; ours.len() - 1];
        theirs.push(name(other));
    }
    let mut matches = vec![folder.to_owned()];
    for (ours, theirs) in ours.into_iter().zip(theirs) {
        let below = matches.iter().flat_map(|it| entries(it));
        matches = below.filter(|it| fits(name(it), ours, theirs)).collect();
    }
    // Files and folders may have had a pattern each, and OUTPUT may be newer than the pattern.
    let is_data = |path: &Path| path.is_file() || entries(path).any(|it| !is_hidden(name(&it)));
    let is_output = |path: &Path| path.ancestors().any(|it| it.join(RECORDS).exists());
    // An INPUT that is a link to a folder goes by the name of that folder.
    let is_named = |path: &Path| {
        let input = path.to_str().and_then(|it| it.parse::<Location>().ok());
        input.is_some_and(|it| it.path().is_some_and(|it| all.contains(it)))
    };
    !(matches.iter().filter(|it| !is_named(it)))
        .any(|it| it.is_dir() == own.is_dir() && is_data(it) && !is_output(it))
}

/// What a `*` finds in `folder`.
fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    (entries.map(|it| it.path())).filter(|it| !name(it).starts_with('.'))
}

/// Whether `name` starts and ends with all that `a` and `b` both do.
fn fits(name: &str, a: &str, b: &str) -> bool {
    let (name, a, b) = (name.as_bytes(), a.as_bytes(), b.as_bytes());
    let is_same = |(a, b): &(&u8, &u8)| a == b;
    let start = a.iter().zip(b).take_while(is_same).count();
    let end = (a.iter().rev().zip(b.iter().rev())).take_while(is_same);
    name.starts_with(&a[..start]) && name.ends_with(&a[a.len() - end.count()..])
}
