//! What a data lake keeps outside its files, and a sort of those files therefore does not see.

use super::InputFile;

/// The names of the partition columns of `files`: those of folders called `NAME=VALUE`, if the
/// files do not all have one value.
pub fn partition_columns(files: &[InputFile]) -> Vec<String> {
    let mut names = Vec::new();
    for (name, value) in files.first().into_iter().flat_map(partitions) {
        let has_value = |file| partitions(file).any(|other| other == (name, value));
        if !files.iter().all(has_value) {
            names.push(name.to_owned());
        }
    }
    names
}

/// The name and the value of each partition that `file` is in.
fn partitions(file: &InputFile) -> impl Iterator<Item = (&str, &str)> {
    let (folders, _) = file.path.rsplit_once('/').unwrap_or_default();
    folders.split('/').filter_map(|name| name.split_once('='))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_columns_are_folders_whose_values_differ() {
        for (paths, expected) in [
            (["y=1/m=1/d=1/a", "y=1/m=2/d=2/a"], &["m", "d"][..]),
            (["d=1/a", "b"], &["d"]),
            (["d=1/a", "d=1/b"], &[]),
            (["d=1.csv", "d=2.csv"], &[]),
        ] {
            let files = paths.map(|path| InputFile::new(path, 1, "etag"));
            assert_eq!(partition_columns(&files), expected);
        }
    }
}
