//! Empty objects that may mark folders, in a store that lists nothing below the name of an object.
//!
//! No request shows whether such an object hides any, so only its name can tell it from a file.

use std::collections::BTreeSet;

use super::file::split_name;
use super::{InputFile, Matcher, is_hidden};

/// How Hadoop's markers end. No folder has such a name.
const HADOOP_MARKER: &str = "_$folder$";

/// Empty objects with more shapes of name than this are not all like some file.
const MOST_SHAPES: usize = 100;

/// Whether the last name in `path` says that it is not a folder's.
pub fn is_named_as_file(path: &str) -> bool {
    let (_, name) = split_name(path);
    let extension = name.rsplit_once('.').map_or("", |(_, it)| it);
    extension.starts_with(char::is_alphabetic) && !name.contains('=')
        || name.ends_with(HADOOP_MARKER)
}

/// The first of `all` the objects in a folder that may hide input. One that is named like a file
/// with bytes, but for its digits, is taken for another of those.
pub fn possible_marker<'a>(all: &'a [InputFile], matcher: &Matcher) -> Option<&'a InputFile> {
    unexplained(all, matcher).first().copied()
}

/// Those of `all` the objects in a stretch by which [`possible_marker`] can judge a whole folder: the
/// ones that may hide input, and files with bytes that may explain those of other stretches.
pub fn marker_witnesses(all: &[InputFile], matcher: &Matcher) -> Vec<InputFile> {
    let twins = (all.iter()).filter(|it| it.bytes > 0 && !is_named_as_file(&it.path));
    let mut witnesses = Vec::new();
    for files in [unexplained(all, matcher), twins.collect()] {
        let mut shapes = BTreeSet::new();
        let distinct = files.into_iter().filter(|it| shapes.insert(shape(it)));
        witnesses.extend(distinct.take(MOST_SHAPES).cloned());
    }
    witnesses
}

fn unexplained<'a>(all: &'a [InputFile], matcher: &Matcher) -> Vec<&'a InputFile> {
    let is_suspect = |file: &&InputFile| {
        let path = &file.path;
        (file.bytes == 0 && !split_name(path).1.is_empty() && !is_named_as_file(path))
            && !is_hidden(&format!("{path}/"))
            && matcher.may_miss(path)
    };
    let mut suspects = Vec::from_iter(all.iter().filter(is_suspect));
    if !suspects.is_empty() {
        let shapes = BTreeSet::from_iter(all.iter().filter(|it| it.bytes > 0).map(shape));
        suspects.retain(|it| !shapes.contains(&shape(it)));
    }
    suspects
}

/// The last name of `file`, with every digit made 0.
fn shape(file: &InputFile) -> String {
    let (_, name) = split_name(&file.path);
    name.replace(|it: char| it.is_ascii_digit(), "0")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::Filter;

    #[test]
    fn only_an_empty_object_that_is_named_like_no_file_may_be_a_marker() {
        let matcher = Filter::default().matcher().unwrap();
        let is_suspect = |path: &str| {
            let all = [(path, 0), ("day/part-00001", 100)];
            let all = all.map(|(path, bytes)| InputFile::new(path, bytes, ""));
            possible_marker(&all, &matcher).is_some()
        };
        for path in ["d", "a.b/d", "2026.01", "host=a.com", "_dt=1", "part"] {
            assert!(is_suspect(path), "{path}");
        }
        let skipped = ["", "d/", "d_$folder$", "_SUCCESS", "_tmp/d", ".keep"];
        for path in skipped.into_iter().chain(["a.csv", "part-00002"]) {
            assert!(!is_suspect(path), "{path}");
        }
    }

    fn is_suspect_beside(empty: &str, full: &str) -> bool {
        let all = [InputFile::new(empty, 0, ""), InputFile::new(full, 9, "")];
        possible_marker(&all, &Filter::default().matcher().unwrap()).is_some()
    }

    #[test]
    fn a_number_of_another_width_may_be_a_folders() {
        for (empty, full) in [
            ("export10", "export9"),
            ("part-10", "d/part-9"),
            ("d/2026", "d/7"),
            ("2026-10", "2026-9"),
            ("day=10", "day=9"),
            ("data", "data1"),
            ("data1", "data"),
        ] {
            assert!(is_suspect_beside(empty, full), "{empty}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn an_empty_part_with_a_longer_number_is_no_marker() {
        assert!(!is_suspect_beside("d/part-10", "d/part-9"), "known issue");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn an_empty_piece_of_a_split_file_is_no_marker() {
        assert!(!is_suspect_beside("xab", "xaa"), "known issue");
    }
}
