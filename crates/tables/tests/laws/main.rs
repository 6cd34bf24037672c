//! However a job is done, it gives the same rows in the same order, or is refused.
//!
//! `LAW_SEEDS=1000..21000` tries other cases than the usual ones.

mod case;
mod job;

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rand::prelude::*;
use serde_json::Value;
use skysort_tables::{Fitted, columns, target};

use crate::case::Case;
use crate::job::{Input, Job, Sorted};

/// The ids in a result, unless its job was refused.
type Answer = Option<Vec<Value>>;

fn answer(job: &Job, files: &[Input]) -> Answer {
    job.run(files).as_ref().map(Sorted::ids)
}

/// Checks that all the `ways` of each case agree, and that no more than these percentages of them are `refused`
/// for ordinary cases and for the others.
fn holds(refused: [usize; 2], ways: impl Fn(&Case, &mut StdRng) -> Vec<Answer>) {
    let seeds = std::env::var("LAW_SEEDS").unwrap_or("0..300".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut counts, mut broken) = ([(0, 0); 2], Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::new(rng);
        let all = ways(&case, rng);
        let given = Vec::from_iter(all.iter().flatten());
        if given.iter().any(|it| *it != given[0]) {
            broken.push(format!("{seed}: {case:?} gives {}", serde_json::json!(all)));
        }
        let (refusals, count) = &mut counts[usize::from(!case.is_ordinary)];
        *refusals += all.len() - given.len();
        *count += all.len();
    }
    println!("refused, of the ordinary and the other ways: {counts:?}");
    assert!(
        broken.is_empty(),
        "{} cases:\n{}",
        broken.len(),
        broken.join("\n")
    );
    for ((refusals, count), percent) in counts.into_iter().zip(refused) {
        assert!(100 * refusals <= percent * count, "{counts:?}");
    }
}

/// What `job` gives with all the files sampled, and with each alone while they are divided.
fn under_each_sample(job: &Job, files: &[Input], rng: &mut StdRng) -> Vec<Answer> {
    let others = (0..files.len()).map(|it| Job {
        sampled: Some(it),
        split_bytes: Some(rng.random_range(5..40)),
        ..job.clone()
    });
    [job.clone()]
        .into_iter()
        .chain(others)
        .map(|it| answer(&it, files))
        .collect()
}

#[test]
fn a_filter_does_not_depend_on_the_sample_the_order_of_files_or_their_division() {
    holds([0, 30], |case, rng| {
        let mut files = case.files();
        let first = answer(&case.filtering(), &files);
        files.shuffle(rng);
        [
            vec![first],
            under_each_sample(&case.filtering(), &files, rng),
        ]
        .concat()
    });
}

#[test]
fn an_order_does_not_depend_on_the_sample_or_the_division_of_files() {
    holds([2, 60], |case, rng| {
        under_each_sample(&case.sorting(), &case.files(), rng)
    });
}

#[test]
fn a_limit_on_bad_rows_changes_nothing_if_none_is_bad() {
    holds([0, 30], |case, rng| {
        let strict = Job {
            sampled: rng.random::<bool>().then_some(0),
            ..case.filtering()
        };
        let mut tolerant = strict.clone();
        tolerant.request.edits.sets_aside = true;
        let sorted = tolerant.run(&case.files()).filter(|it| it.bad_rows == 0);
        vec![
            answer(&strict, &case.files()),
            sorted.as_ref().map(Sorted::ids),
        ]
    });
}

#[test]
fn statistics_change_no_filter() {
    holds([0, 25], |case, _| {
        let values = case.weeks.concat();
        let integers: Result<Int64Array, _> = values
            .iter()
            .map(|it| it.map(str::parse::<i64>).transpose())
            .collect();
        let x: ArrayRef = match integers {
            Ok(integers) if case.has_numbers() => Arc::new(integers),
            _ => Arc::new(StringArray::from(values)),
        };
        let id = Arc::new(Int64Array::from_iter_values(0..x.len() as i64));
        let batch = RecordBatch::try_from_iter([("id", id as _), ("x", x)]).unwrap();
        Vec::from(
            [EnabledStatistics::None, EnabledStatistics::Chunk].map(|statistics| {
                let properties = WriterProperties::builder()
                    .set_statistics_enabled(statistics)
                    .set_max_row_group_row_count(Some(2));
                let mut writer =
                    ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))
                        .unwrap();
                writer.write(&batch).unwrap();
                let (path, bytes) = ("a.parquet".to_owned(), writer.into_inner().unwrap().into());
                answer(
                    &case.filtering(),
                    &[Input {
                        path,
                        bytes,
                        manifest: None,
                    }],
                )
            }),
        )
    });
}

/// What `job` gives of the weeks together, of their one result, of a result for each, and of the first's beside
/// the others.
fn in_each_merge(case: &Case, job: &Job) -> Vec<Answer> {
    let files = case.files();
    let convert = |number, files: &[Input]| Some(case.converting().run(files)?.into_input(number));
    let weeks: Option<Vec<_>> = (0..)
        .zip(files.chunks(1))
        .map(|(number, it)| convert(number, it))
        .collect();
    let whole = convert(0, &files).map(|it| vec![it]);
    let mut inputs = vec![Some(files.clone()), whole, weeks];
    // A result has fixed its type, which an odd value of a later week would have changed.
    if case.is_ordinary {
        inputs.push(convert(0, &files[..1]).map(|first| [&[first], &files[1..]].concat()));
    }
    inputs.into_iter().map(|it| answer(job, &it?)).collect()
}

#[test]
fn a_filter_is_the_same_before_and_after_weeks_are_converted() {
    holds([0, 40], |case, _| {
        let mut ways = in_each_merge(case, &case.filtering());
        // An odd value can make strings of figures, and stored strings are compared by their bytes.
        let makes_strings = |files: &[Input]| {
            let sorted = case.converting().run(files);
            sorted
                .is_some_and(|it| columns(&it.table, &it.profile).unwrap()[1].column_type == "Utf8")
        };
        if !case.is_ordinary && makes_strings(&case.files()) {
            ways.remove(0);
        }
        ways
    });
}

/// The order that each merge gives, without the rows that may be [read in two ways](Case::read_in_two_ways).
fn orders(case: &Case) -> Vec<Answer> {
    let (mut ways, exempt) = (
        in_each_merge(case, &case.sorting()),
        case.read_in_two_ways(),
    );
    for ids in ways.iter_mut().flatten() {
        ids.retain(|id| !exempt.iter().any(|it| id == it));
    }
    ways
}

#[test]
fn an_order_is_the_same_before_and_after_weeks_are_converted() {
    holds([2, 60], |case, _| orders(case));
}

#[test]
fn a_filter_is_the_same_if_ordinary_weeks_are_appended_one_by_one() {
    holds([0, 0], |case, _| {
        let appended = || {
            let (mut job, mut columns, mut ids) = (case.filtering(), Vec::new(), Vec::new());
            for week in case.files().chunks(1) {
                job.request.target = Some(Box::new(
                    target(columns.clone(), columns.len() as i32, false).unwrap(),
                ));
                let sorted = job.run(week)?;
                ids.extend(sorted.ids());
                // The table's types are those of the whole first week.
                let mut unfiltered = job.clone();
                unfiltered.request.edits.condition = None;
                let all = unfiltered.run(week)?;
                columns = Fitted::of(&all.table, &all.profile).unwrap().columns;
            }
            Some(ids)
        };
        match case.is_ordinary {
            true => vec![answer(&case.filtering(), &case.files()), appended()],
            false => Vec::new(),
        }
    });
}
