//! What it takes a worker to find the ends of its splits.

use serde_json::Value;
use skysort_core::table::{Compression, Format};

use super::files::{self, assert_rows};
use super::rows::{self, Column, Key, Shape};
use crate::world::World;

/// What the one worker that sorts a file of `format` in many splits asks for: the start and size of
/// each range with the time that it began, and the time that each run was stored.
fn requests(format: Format) -> (Vec<(u64, u64, f64)>, Vec<f64>, u64) {
    let shape = Shape {
        prefix_bytes: 2000,
        ..Shape::plain(40_000)
    };
    let rows = shape.draw();
    let world = World::cloud("");
    let file = files::file(format, Compression::None, &rows, 0);
    world.put("in/a", &file);
    let line = "sort @in @out --by name --workers 1 --memory 64MiB";
    world.run(line).ok();
    assert_rows(
        &world,
        format,
        &rows::sorted(&[Key::ascending(Column::Name)], &rows),
    );

    let mut requests = world.requests();
    requests.retain(|it| !it["worker"].is_null());
    let time = |it: &Value, field: &str| it[field].as_f64().unwrap();
    let read = |it: &Value| {
        let (first, last) = it["range"]
            .as_str()?
            .strip_prefix("bytes=")?
            .split_once('-')?;
        let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
        Some((first, last + 1 - first, time(it, "began")))
    };
    let is_run = |it: &&Value| it["op"] == "put" && it["key"].as_str().unwrap().contains("/runs-");
    let reads = requests.iter().filter(|it| it["key"] == "in/a");
    let runs: Vec<_> = requests
        .iter()
        .filter(is_run)
        .map(|it| time(it, "at"))
        .collect();
    assert!(runs.len() >= 8, "{runs:?}");
    (reads.filter_map(read).collect(), runs, file.len() as u64)
}

#[test]
fn text_is_sorted_before_its_last_boundary_is_sought_and_its_header_is_kept() {
    let (mut looks, runs, _) = requests(Format::Csv);
    looks.retain(|&(_, bytes, _)| bytes == 16 << 10);
    assert!(looks.iter().any(|&(_, _, began)| began > runs[0]));
    let headers = looks.iter().filter(|&&(start, ..)| start == 0).count();
    assert!(
        (2..runs.len()).contains(&headers),
        "{headers} reads, {} runs",
        runs.len()
    );
}

#[test]
fn a_footer_is_kept_for_all_the_splits_of_its_file() {
    let (reads, runs, file_bytes) = requests(Format::Parquet);
    let is_footer = |&&(start, bytes, _): &&_| bytes == 64 << 10 && start + bytes == file_bytes;
    let footers = reads.iter().filter(is_footer).count();
    assert!(
        (2..runs.len()).contains(&footers),
        "{footers} reads, {} runs",
        runs.len()
    );
}
