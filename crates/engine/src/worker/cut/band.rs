//! Placing the cuts of a merge of a [band](skysort_core::band).

use std::convert::identity;

use skysort_core::band::Split;
use skysort_core::cuts::{self, Cut, Window};
use skysort_core::formats::frame::Fingerprint;
use skysort_core::input::Intake;
use skysort_core::task::{Group, Stop};

use super::super::fetch::{self, Intermediate};
use super::super::invocation::Invocation;
use super::misread;

/// The cuts in `shard` of `group`, from the indexes of the `splits` around them.
pub(super) async fn place(
    invocation: &Invocation,
    group: &Group,
    splits: &[Split],
    shard: u32,
) -> Result<Vec<Cut>, Stop> {
    let splits = group.splits_around(splits, group.cuts_in(shard));
    let runs = Vec::from_iter(splits.iter().flat_map(Split::runs));
    let (job, listing) = (invocation.task.context.job, group.listing(runs.clone()));
    let objects =
        (0..runs.len() as u32).map(|source| Intermediate::of_source(job, &listing, source, 0));
    let objects = Vec::from_iter(objects);
    let indexes = fetch::indexes(
        invocation,
        objects.clone(),
        group.source_index_bytes,
        identity,
    )
    .await?;
    let mut first = 0;
    for split in splits {
        let own = &indexes[first..][..split.runs().len()];
        if own.iter().map(|it| it.intake).sum::<Intake>() != split.intake {
            return Err(misread(invocation, &objects[first]));
        }
        first += own.len();
    }
    let fingerprints = Vec::from_iter(indexes.iter().map(|it| Fingerprint::of(&it.intake)));
    let mut windows = Vec::from_iter(indexes.into_iter().map(|index| Window {
        indexes: vec![index],
        ..Window::default()
    }));
    windows[0].bytes_before = splits[0].bytes.start;
    let ranks = (group.cuts_in(shard)).map(|number| cuts::rank(group.bytes, group.cells, number));
    let with_neighbours = |(number, cut): (u32, Cut)| {
        let around = group.splits_around(splits, number..number + 1);
        let listed = Vec::from_iter(around.iter().flat_map(Split::runs));
        let first = runs.partition_point(|it| *it < listed[0]);
        let runs = runs.clone();
        Cut { runs, ..cut }.among(&listed, &fingerprints[first..][..listed.len()])
    };
    let cuts = group.cuts_in(shard).zip(cuts::place(&windows, ranks));
    Ok(cuts.map(with_neighbours).collect())
}
