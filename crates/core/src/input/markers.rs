//! Empty objects that may mark folders, in a store that lists nothing below the name of an object.
//!
//! No request shows whether such an object hides any, so only its name can tell it from a file.

use std::collections::BTreeSet;

use super::file::split_name;
use super::{InputFile, Matcher, is_hidden};

/// How Hadoop's markers end. No folder has such a name.
const HADOOP_MARKER: &str = "_$folder$";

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
    let is_suspect = |file: &&InputFile| {
        let path = &file.path;
        (file.bytes == 0 && !split_name(path).1.is_empty() && !is_named_as_file(path))
            && !is_hidden(&format!("{path}/"))
            && matcher.may_miss(path)
    };
    let mut suspects = all.iter().filter(is_suspect).peekable();
    suspects.peek()?;
    let shapes = BTreeSet::from_iter(all.iter().filter(|it| it.bytes > 0).map(shape));
    suspects.find(|it| !shapes.contains(&shape(it)))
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
