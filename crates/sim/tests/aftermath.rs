//! Whatever has become of a committed job's records, no command deletes its parts.

#[path = "common/priority.rs"]
mod priority;

use priority::give_way;
use rayon::prelude::*;
use skysort_sim::history::aftermaths;

#[test]
fn no_command_deletes_a_part_of_a_result() {
    give_way();
    let all: Vec<_> = (0..200).into_par_iter().flat_map(aftermaths).collect();
    let losses = Vec::from_iter(all.iter().filter(|it| it.is_loss));
    assert!(losses.is_empty(), "{losses:#?}");
    assert!(
        all.iter()
            .any(|it| it.answer.contains("too late to give up"))
    );
}
