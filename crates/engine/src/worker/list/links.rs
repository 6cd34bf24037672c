//! Where the links under a local INPUT lead.

use std::collections::BTreeSet;
use std::path::Path;

use skysort_core::input::{Matcher, Roster, is_hidden};
use walkdir::{DirEntry, WalkDir};

use crate::store::Location;

/// The real names of enough files of the local `roster` to show each folder that its links lead
/// into. They are either all parts of results, or none `are_parts`.
pub(super) fn targets(roster: &Roster, are_parts: bool) -> Vec<Location> {
    let mut folders = BTreeSet::new();
    let files = roster.files.iter();
    files
        .filter(|file| file.proof.is_some() == are_parts)
        .map(|file| Path::new(&roster.folder).join(&file.path))
        .filter(|path| path.is_symlink() || folders.insert(path.with_file_name("")))
        .filter_map(|path| path.canonicalize().ok().filter(|real| *real != path))
        .filter_map(|real| real.to_str()?.parse().ok())
        .collect()
}

/// Whether a link under `input`, behind which the `matcher` may choose files, leads to `folder` or
/// to a folder above it.
pub(super) fn lead_to(input: &Location, matcher: &Matcher, folder: &Location) -> bool {
    let names = to_folders(input, matcher).into_iter();
    let mut links =
        names.filter_map(|it| input.path()?.join(it).to_str()?.parse::<Location>().ok());
    links.any(|target| target.contains(folder))
}

/// The names of the links to folders under `input`, behind which the `matcher` may choose files.
pub(super) fn to_folders(input: &Location, matcher: &Matcher) -> Vec<String> {
    let Some(root) = input.path() else {
        return Vec::new();
    };
    let may_count = |entry: &DirEntry| {
        let name = entry.path().strip_prefix(root).unwrap_or(entry.path());
        let name = format!("{}/", name.display());
        entry.file_type().is_dir() && !is_hidden(&name) && matcher.may_select_in(&name)
    };
    let walk = WalkDir::new(root).min_depth(1).follow_links(true);
    let entries = walk.into_iter().filter_entry(may_count).flatten();
    entries
        .filter(DirEntry::path_is_symlink)
        .filter_map(|link| Some(link.path().strip_prefix(root).ok()?.to_str()?.to_owned()))
        .collect()
}
