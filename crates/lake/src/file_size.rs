//! The size of a table's files: Iceberg's `write.target-file-size-bytes`.
//!
//! A sort follows it. A table without it counts as wanting 512 MB, and Glue's optimizer repacks files that are well below
//! that, in no order. So once a sort has chosen a size itself, the property is set to that. It then only describes the
//! files, and a second property says so, since the planner is to stay free.

use std::collections::HashMap;

const TARGET: &str = "write.target-file-size-bytes";
/// It equals the target for as long as nobody else has set that.
const OBSERVED: &str = "skysort.observed-file-size-bytes";
/// Smaller files are those of a small sort, and other writers are not to take them for a model.
const LEAST_OBSERVED_BYTES: u64 = 64 << 20;

type Properties = HashMap<String, String>;

fn size(properties: &Properties, key: &str) -> Option<u64> {
    properties
        .get(key)?
        .trim()
        .parse()
        .ok()
        .filter(|&it| it > 0)
}

/// The size that someone has asked for in a table's `properties`.
pub fn wanted(properties: &Properties) -> Option<u64> {
    size(properties, TARGET).filter(|&it| Some(it) != size(properties, OBSERVED))
}

/// The properties to set for a commit of files of these `sizes`. The user has `asked` for a size if this creates the table.
pub fn noted(properties: &Properties, asked: Option<u64>, mut sizes: Vec<u64>) -> Properties {
    sizes.sort_unstable();
    let median = sizes
        .get(sizes.len() / 2)
        .copied()
        .filter(|&it| it >= LEAST_OBSERVED_BYTES);
    let is_less = |it: &u64| size(properties, TARGET).is_none_or(|earlier| *it < earlier);
    let (keys, size) = match (wanted(properties), asked, median.filter(is_less)) {
        (None, Some(asked), _) => (&[TARGET][..], asked),
        (None, None, Some(median)) => (&[TARGET, OBSERVED][..], median),
        _ => return Properties::new(),
    };
    keys.iter()
        .map(|it| (it.to_string(), size.to_string()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn a_size_that_a_sort_chose_describes_the_files_and_binds_no_later_sort() {
        let mut table = noted(&Properties::new(), None, vec![3 * MB; 9]);
        assert_eq!(table, Properties::new());
        for (sizes, target) in [
            ([1, 180, 190], 180),
            ([200, 200, 200], 180),
            ([140, 150, 1], 140),
        ] {
            table.extend(noted(&table, None, sizes.map(|it| it * MB).to_vec()));
            assert_eq!(
                (size(&table, TARGET), wanted(&table)),
                (Some(target * MB), None)
            );
        }
        table.insert(TARGET.to_owned(), (900 * MB).to_string());
        assert_eq!(noted(&table, None, vec![100 * MB]), Properties::new());
        assert_eq!(wanted(&table), Some(900 * MB));
    }
}
