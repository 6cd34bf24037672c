//! Input that is nearly in order takes no middle pass, and still gives the stable sort.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::World;

const IS_SKIPPED: &str = "nearly in order";
/// So many small runs take three passes.
const WORKERS: &str = "--workers 4 --memory 32MiB";

/// A log of lines of 100 bytes, whose times are up to `lateness` lines behind. Some 70 lines share each.
fn log(lines: u64, lateness: u64) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(lateness);
    let line = |number: u64| {
        let time = (number + lateness - random.random_range(0..=lateness)) / 70;
        // Records that could be packed would make fewer runs.
        let noise = String::from_iter((0..88).map(|_| random.random_range('!'..='~')));
        format!("{time:010},{noise}\n")
    };
    (0..lines).map(line).collect()
}

fn sorted(mut lines: Vec<String>) -> Vec<u8> {
    lines.sort_by(|a, b| a[..10].cmp(&b[..10]));
    lines.concat().into()
}

#[test]
fn late_records_and_equal_keys_cross_the_runs() {
    let world = World::local();
    for (lateness, is_skipped) in [(0, true), (30_000, true), (3_000_000, false)] {
        let lines = log(2_000_000, lateness);
        world.put(&format!("in{lateness}/a.dat"), lines.concat().as_bytes());
        let line = format!("sort in{lateness} out{lateness} --format fixed {WORKERS} --json");
        let ran = world.run(&line).fails(0, &["3 passes"]);
        assert_eq!(ran.err.contains(IS_SKIPPED), is_skipped, "{}", ran.err);
        let summary: serde_json::Value = serde_json::from_slice(&ran.out).unwrap();
        assert_eq!(summary["passes"], 3 - u8::from(is_skipped), "{lateness}");
        for name in world.names(".session-") {
            world.delete(&name);
        }
        let without_rows = world.run(&line).ok().json();
        assert_eq!(without_rows["passes"], summary["passes"], "{lateness}");
        assert!(
            world.run(&format!("cat out{lateness}")).ok().out == sorted(lines),
            "{lateness}"
        );
    }
}
