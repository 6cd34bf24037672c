//! Witnesses: the few files of a stretch that stand for all of it.
//!
//! Some rules, and the sample, are about the whole input. They are applied to the witnesses of all
//! the stretches, so a rule that looks for a kind of file needs a witness of that kind here.

use std::collections::BTreeSet;

use super::file::split_name;
use super::{Foreign, InputFile, job_of_part};
use crate::records::Layout;

/// How many are spread over the files, which is more than a sample takes.
const SPREAD: usize = 5;

/// The witnesses among `files`, in order. They show the values of all `name=value` folders if those
/// `are_columns`.
pub fn witnesses(files: &[InputFile], layout: &Layout, are_columns: bool) -> Vec<InputFile> {
    let full = Vec::from_iter((0..files.len()).filter(|&at| files[at].bytes > 0));
    let places = || full.iter().copied();
    // A folder that reaches into another stretch holds the first file or the last.
    let mut chosen = BTreeSet::from([0, files.len().saturating_sub(1)]);
    let spread = (0..SPREAD).map(|number| number * full.len().saturating_sub(1) / (SPREAD - 1));
    chosen.extend(spread.filter_map(|number| full.get(number)));
    chosen.extend(places().max_by_key(|&at| files[at].bytes));
    chosen.extend(places().find(|&at| layout.floor(files[at].bytes) != files[at].bytes));
    let is_suspect = |it: &InputFile| it.zstd_bytes.is_none() && Foreign::is_suspect(&it.path);
    chosen.extend(places().filter(|&at| is_suspect(&files[at])).take(SPREAD));

    let (mut kinds, mut values) = (BTreeSet::new(), BTreeSet::new());
    for at in places() {
        let (folder, name) = split_name(&files[at].path);
        let pairs = || folder.split('/').filter_map(|it| it.split_once('='));
        let columns = Vec::from_iter(pairs().map(|(column, _)| column));
        let mut is_new = kinds.insert((columns, job_of_part(name), name.ends_with(".parquet")));
        for pair in pairs().filter(|_| are_columns) {
            is_new |= values.insert(pair);
        }
        chosen.extend(is_new.then_some(at));
    }
    let chosen = chosen.into_iter().filter_map(|at| files.get(at));
    chosen.cloned().collect()
}
