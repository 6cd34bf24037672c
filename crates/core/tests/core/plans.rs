//! Every plan that the planner returns fits its workers, and can be stored and unfolded.

use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use skysort_core::budget::Budget;
use skysort_core::facts::SplitFacts;
use skysort_core::form::Form;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{Files, Input, InputFile};
use skysort_core::measured::{Link, Measured, Size};
use skysort_core::names::Series;
use skysort_core::planner::{self, Forecast, PlanError, Problem, Ratios};
use skysort_core::platform::{MemorySizes, Platform};
use skysort_core::records::{Layout, RowEstimate};
use skysort_core::shape::Shape;
use skysort_core::step::Span;
use skysort_core::table::{Compression, Format, Table};
use skysort_core::task::Work;

use crate::data::seeded;
use crate::samples;

/// Numbers spread evenly over the powers of two from `low` to `high`.
fn magnitude(low: f64, high: f64) -> impl Strategy<Value = u64> {
    (low..high).prop_map(|power| power.exp2() as u64)
}

fn platforms() -> impl Strategy<Value = Platform> {
    (0..3, magnitude(0.0, 11.0), magnitude(25.0, 33.0)).prop_map(|(kind, workers, memory_bytes)| {
        match kind {
            0 => Platform {
                smaller_sizes: MemorySizes::below(memory_bytes),
                ..Platform::lambda(workers as u32, memory_bytes, 900.0)
            },
            1 => Platform::processes(workers as u32, memory_bytes),
            _ => Platform::files(workers as u32, memory_bytes),
        }
    })
}

proptest! {
    #![proptest_config(seeded(400))]

    #[test]
    fn a_plan_fits_its_budget(
        platform in platforms(),
        (record_size, key_size) in select(&[(1, 1), (8, 8), (100, 10), (300, 256), (5000, 20), (1 << 20, 10)]),
        bytes in magnitude(0.0, 38.0),
        file_count in magnitude(0.0, 11.0),
        workers in option::of(1..64u32),
        passes in option::of(1..=4u8),
        file_bytes in option::weighted(0.3, magnitude(8.0, 28.0)),
    ) {
        let layout = Layout::new(record_size, 0, key_size).unwrap();
        let bytes = layout.fit(bytes / file_count);
        let file = |number| InputFile::new(format!("{number}"), bytes, "e");
        let files: Vec<_> = (0..file_count).map(file).collect();
        let input = Input::new(&files);
        let problem = Problem { workers, passes, file_bytes, ..Problem::new(layout, &input) };
        let Ok(plan) = planner::plan(&problem, &platform) else {
            let free = passes.is_none() && file_bytes.is_none();
            prop_assert!(!free || record_size > 5000 || platform.memory_bytes < 1 << 27, "an ordinary job has no plan");
            return Ok(());
        };
        prop_assert!(plan.workers <= platform.concurrency.min(workers.unwrap_or(u32::MAX)));
        prop_assert!(passes.is_none_or(|passes| plan.passes() == usize::from(passes)));

        prop_assert!(plan.most_memory_bytes() <= platform.memory_bytes);

        let splits = input.splits_with(&layout, plan.runs, plan.contour);
        let facts = |split| {
            let bytes = splits.bytes(split..split + 1);
            SplitFacts { bytes, stored_bytes: bytes, ..SplitFacts::default() }
        };
        let largest_run = Budget::new(layout, plan.memory_bytes).run_bytes(1);
        prop_assert!((0..splits.count()).all(|split| facts(split).bytes <= largest_run));
        let mut shape = Shape::new(layout, input, &plan);
        for batch in 0..shape.steps().len() {
            if shape.awaits_stage(batch) {
                let facts: Vec<_> = shape.batch(batch).unwrap().map(facts).collect();
                shape.add(shape.planner(platform.streams).after_batch(batch as u32, &facts)).unwrap();
            }
        }
        while let Some(earlier) = shape.decided_pass() {
            shape.add(shape.planner(platform.streams).after_pass(&earlier)).unwrap();
        }
        let joins = shape.last_merge().is_some_and(|it| it.pieces.is_some());
        prop_assert!(plan.joins() || !joins);
        prop_assert_eq!(shape.passes(), plan.passes() + usize::from(joins));
        prop_assert_eq!(shape.steps().iter().filter(|step| step.series == Some(Series::Parts)).count(), 1);
        for step in 0..shape.steps().len() {
            let Work::Merge(group) = shape.work("", &Span { step, cells: 0..1 }) else { continue };
            let budget = Budget::new(layout, shape.steps()[step].memory_bytes.unwrap());
            let (share, fan_in) = (group.bytes.div_ceil(group.cells.into()), group.fan_in());
            let largest_cell = group.bytes.min(share + (u64::from(fan_in) + 1) * group.block_bytes);
            prop_assert!(largest_cell <= budget.merge_pool_bytes(fan_in, group.block_bytes), "{group:?}");
            prop_assert!(largest_cell < 1 << 32 && fan_in <= platform.streams, "{group:?}");
            prop_assert!(group.cells == 1 || group.bytes / u64::from(group.cells) >= group.block_bytes, "{group:?}");
            prop_assert!(group.block_bytes == layout.fit(group.block_bytes), "{group:?}");
            prop_assert!(group.block_bytes <= budget.largest_block_bytes(), "{group:?}");
        }
        let Layout::Fixed(fixed) = layout else { unreachable!() };
        let job = Job { files: Files::Inline(files), form: Form::plain(fixed), plan, ..samples::job() };
        prop_assert!(unseal(&seal(&job)) == Ok(job));
    }

    #[test]
    fn a_table_has_a_plan_that_can_be_stored_and_begun(
        platform in platforms(),
        row_bytes in magnitude(5.0, 12.0),
        expansion_percent in magnitude(6.7, 13.0),
        whole_files: bool,
        bytes in magnitude(0.0, 32.0),
        file_count in magnitude(0.0, 11.0),
    ) {
        let platform = Platform { memory_bytes: platform.memory_bytes.max(128 << 20), ..platform };
        let layout = Layout::from(RowEstimate {
            row_bytes: row_bytes as u32,
            key_bytes: 20,
            expansion_percent: expansion_percent as u32,
            whole_files,
        });
        let file = |number| InputFile::new(format!("{number}"), bytes.div_ceil(file_count), "e");
        let files: Vec<_> = (0..file_count).map(file).collect();
        let input = Input::new(&files);
        let Layout::Rows { rows } = layout else { unreachable!() };
        let form = Form::rows(rows, json_to_parquet());
        let problem = Problem::new(layout, &input).in_form(&form);
        let plan = planner::plan(&problem, &platform).unwrap();
        prop_assert!(plan.passes() > 1 && plan.workers <= platform.concurrency);
        prop_assert!(plan.merges.iter().all(|merge| merge.fan_in <= platform.streams));
        prop_assert!(u64::from(plan.runs) * plan.run_bytes.unwrap() >= problem.bytes);

        let shape = Shape::new(layout, input, &plan);
        let splits: u32 = shape.steps().iter().map(|step| step.cells).sum();
        prop_assert!(splits > 0 && (!whole_files || u64::from(splits) <= file_count));
        let job = Job { files: Files::Inline(files), form, plan, ..samples::job() };
        prop_assert!(unseal(&seal(&job)) == Ok(job));
    }
}

#[test]
fn fewer_lines_are_counted_only_where_workers_lack_the_time() {
    let rows = RowEstimate {
        row_bytes: 100,
        key_bytes: 20,
        expansion_percent: 120,
        whole_files: false,
    };
    let files = [InputFile::new("f", 1 << 24, "e")];
    let problem = Problem::new(rows.into(), &Input::new(&files));
    let counted = |platform| planner::plan(&problem, &platform).unwrap().counted_bytes;
    assert_eq!(counted(Platform::lambda(4, 1 << 30, 900.0)), None);
    assert_eq!(counted(Platform::files(4, 1 << 30)), None);
    let hurried = Platform {
        link_bytes_per_s: 2e6,
        ..Platform::lambda(4, 1 << 30, 12.0)
    };
    assert_eq!(counted(hurried), Some(1_200_000));
}

fn json_to_parquet() -> Table {
    Table::new(Format::Jsonl).with(|it| {
        it.output = Format::Parquet;
        it.compression = Compression::Zstd;
    })
}

fn gzip_json(files: u64, file_bytes: u64) -> (Problem, Input) {
    let rows = RowEstimate {
        expansion_percent: 500,
        whole_files: true,
        ..RowEstimate::default()
    };
    let file = |number| InputFile::new(format!("{number}"), file_bytes, "e");
    let input = Input::new(&Vec::from_iter((0..files).map(file)));
    let problem = Problem::new(rows.into(), &input).in_form(&Form::rows(rows, json_to_parquet()));
    (problem, input)
}

fn lambda() -> Platform {
    Platform {
        smaller_sizes: MemorySizes::below(2 << 30),
        ..Platform::lambda(2000, 2 << 30, 900.0)
    }
}

#[test]
fn a_batch_of_files_that_cannot_be_divided_spills_about_as_many_runs_as_one_merge_takes() {
    let (problem, input) = gzip_json(900, 2_000_000_000);
    let plan = planner::plan(&problem, &lambda()).unwrap();
    let runs_each = (problem.bytes / 900).div_ceil(plan.run_bytes.unwrap()) as u32;
    assert!(runs_each > 10);
    assert_eq!(plan.runs, 900 * runs_each);
    let shape = Shape::new(problem.layout, input, &plan);
    let splits = shape.batch(0).unwrap().len() as u32;
    assert_eq!(splits, plan.merges[0].fan_in.div_ceil(runs_each));
}

#[test]
fn parquet_files_are_large_unless_that_would_leave_workers_idle() {
    let parts = |files, platform: Platform| {
        let (problem, _) = gzip_json(files, 100_000_000);
        let plan = planner::plan(&problem, &platform).unwrap();
        let cell_bytes = plan.merges.last().unwrap().cell_bytes;
        let file_bytes = cell_bytes as f64 / problem.result.ratio;
        (problem.bytes.div_ceil(cell_bytes), file_bytes)
    };
    for files in [2000, 20_000] {
        assert!(parts(files, lambda()).1 >= 100e6, "{files} files");
    }
    assert_eq!(parts(4, Platform::files(16, 2 << 30)).0, 16);
}

#[test]
fn a_table_s_file_size_is_that_of_the_files_and_not_of_their_rows() {
    let plan = |file_bytes, keep_together| {
        let mut problem = gzip_json(100, 100_000_000).0;
        (problem.file_bytes, problem.ties.keep_together) = (Some(file_bytes), keep_together);
        planner::plan(&problem, &lambda())
    };
    let last = |file_bytes, keep_together| {
        *plan(file_bytes, keep_together)
            .unwrap()
            .merges
            .last()
            .unwrap()
    };
    assert_eq!(last(10_000_000, false).cell_bytes, 50_000_000);
    assert_eq!(last(1_500_000_000, false).file_bytes, Some(7_500_000_000));
    // A file that keeps groups together is one cell.
    assert!((500_000_000..1_000_000_000).contains(&last(200_000_000, true).cell_bytes));
    let Err(PlanError::FileSize { forced, largest }) = plan(1_500_000_000, true) else {
        panic!("files of 1.5 GB were planned for a worker of 2 GiB");
    };
    assert_eq!(forced, 1_500_000_000);
    assert!(plan(largest, true).is_ok());
}

#[test]
fn a_compressed_file_is_refused_only_if_it_would_far_outlast_a_worker() {
    let (problem, _) = gzip_json(1, 1);
    assert!(planner::check_file(&problem, &lambda(), 40_000_000_000).is_ok());
    assert!(planner::check_file(&problem, &lambda(), 400_000_000_000).is_err());
    let fixed = Problem::new(Layout::default(), &Input::new(&[]));
    assert!(planner::check_file(&fixed, &lambda(), 400_000_000_000).is_ok());
}

#[test]
fn only_a_short_first_pass_on_a_function_with_workers_to_spare_is_backed_up() {
    let is_backed_up = |bytes, workers, platform: Platform| {
        let input = Input::new(&[InputFile::new("a".to_owned(), bytes, "e")]);
        let problem = Problem {
            workers,
            ..Problem::new(Layout::default(), &input)
        };
        planner::plan(&problem, &platform)
            .unwrap()
            .backs_up_first_pass()
    };
    assert!(is_backed_up(2_000_000_000, None, lambda()));
    assert!(!is_backed_up(2_000_000_000, Some(300), lambda()));
    assert!(!is_backed_up(
        2_000_000_000,
        None,
        Platform::processes(2000, 2 << 30)
    ));
    assert!(!is_backed_up(1_000_000_000_000, None, lambda()));
}

#[test]
fn splits_are_unequal_only_where_all_sorters_start_together() {
    let input = Input::new(&[InputFile::new("a", 10_000_000_000_000, "e")]);
    let ratios = Ratios {
        packed: 3.5,
        held: 2.9,
        ..Ratios::NONE
    };
    let problem = Problem {
        ratios,
        ..Problem::new(Layout::default(), &input)
    };
    let platform = Platform {
        scratch_buckets: 16,
        ..lambda()
    };
    let plan = |functions| planner::plan(&problem, &platform.on_functions(functions)).unwrap();
    assert!(plan(1).contour.is_even());

    let plan = plan(4);
    let splits = input.splits_with(&problem.layout, plan.runs, plan.contour);
    let bytes = |split| splits.bytes(split..split + 1);
    let largest = (0..plan.runs).map(bytes).max().unwrap();
    assert!(2 * bytes(plan.runs - 1) < bytes(0) && bytes(0) < largest);
    let budget = Budget::new(problem.layout, plan.memory_bytes);
    assert!(largest <= budget.packed_split_bytes(ratios.held));
    // A packed run leaves sooner than it came. With the processor for it, a plain file is made sooner than it leaves.
    let unshared = f64::from(plan.edges_of(0).unshared_percent);
    assert!(unshared < 100.0, "{plan:?}");
    assert!(unshared * plan.contour.last_factor() < 50.0, "{plan:?}");
    let ample = planner::plan(&problem, &platform.with_processors(16.0)).unwrap();
    assert!(ample.edges_of(2).making_percent < 100, "{ample:?}");
}

#[test]
fn a_few_workers_sort_one_batch_each() {
    let input = Input::new(&[InputFile::new("a".to_owned(), 10_000_000_000, "e")]);
    for workers in [3, 4, 7] {
        let problem = Problem {
            workers: Some(workers),
            passes: Some(3),
            ..Problem::new(Layout::default(), &input)
        };
        let plan = planner::plan(&problem, &lambda()).unwrap();
        assert_eq!(plan.sources_made(1), workers);
    }
}

#[test]
fn the_weight_of_small_files_is_not_taken_to_expand_with_their_rows() {
    let problem = Problem {
        workers: Some(6),
        passes: Some(2),
        ..gzip_json(1213, 2000).0
    };
    let plan = planner::plan(&problem, &Platform::processes(6, 64 << 20)).unwrap();
    assert_eq!(plan.passes(), 2);
}

#[test]
fn one_pass_over_a_table_is_refused_for_its_true_cause() {
    let problem = Problem {
        passes: Some(1),
        ..gzip_json(1, 1000).0
    };
    let error = planner::plan(&problem, &lambda()).unwrap_err().to_string();
    assert!(error.contains("takes a merge"), "{error}");
}

/// How far a file goes on to keep a value together, on workers that have 30 s.
fn reach_bytes() -> u64 {
    let files = [InputFile::new("a", 1_000_000_000, "e")];
    let input = Input::new(&files);
    let mut problem = Problem::new(Layout::default(), &input);
    problem.ties.keep_together = true;
    let plan = planner::plan(&problem, &Platform::lambda(24, 2 << 30, 30.0)).unwrap();
    plan.merges.last().unwrap().reach_bytes.unwrap()
}

#[test]
fn a_file_that_keeps_a_value_together_leaves_slow_workers_time() {
    // A tenth of the time limit, at the full speed of the link.
    assert!(reach_bytes() <= 3 * (75 << 20), "{}", reach_bytes());
}

#[test]
#[should_panic(expected = "known issue")]
fn it_leaves_time_to_workers_of_any_speed() {
    // The whole time limit, at 2 MiB/s.
    assert!(reach_bytes() <= 30 * (2 << 20), "known issue");
}

/// The speeds that [`lambda`] guesses, as if they had been measured, after a `change` to each size.
fn measured(change: impl Fn(&mut Size)) -> Measured {
    let platform = lambda();
    let size = |memory_bytes| {
        let mut size = Size {
            memory_bytes,
            link_bytes_per_s: platform.link(memory_bytes),
            processors: platform.processors(memory_bytes),
            processor_speed: 1.0,
        };
        change(&mut size);
        size
    };
    Measured {
        architecture: platform.architecture,
        sizes: platform.memory_choices().map(size).collect(),
        copy_bytes_per_s: platform.copy_bytes_per_s,
    }
}

#[test]
fn plans_follow_the_measured_links_and_processors() {
    let files =
        Vec::from_iter((0..10_000).map(|it| InputFile::new(format!("{it}"), 1_000_000_000, "e")));
    let problem = Problem::new(Layout::default(), &Input::new(&files));
    let planned = |platform: Platform| {
        let plan = planner::plan(&problem, &platform).unwrap();
        (
            plan.memory_of(plan.passes() - 1),
            Forecast::new(&problem, &platform, &plan).seconds,
        )
    };
    let guessed = Platform {
        reads_back: false,
        ..lambda()
    };
    let under = |change: fn(&mut Size)| planned(guessed.with_measured(&measured(change)));
    let (memory, seconds) = planned(guessed);
    let (same_memory, same_seconds) = under(|_| ());
    assert!(same_memory == memory && (same_seconds / seconds - 1.0).abs() < 0.001);

    let (_, shared_s) = under(|it| it.link_bytes_per_s.both /= 2.0);
    assert!(shared_s > 1.2 * seconds);
    let growing = |it: &mut Size| it.link_bytes_per_s = Link::even(it.memory_bytes as f64 / 27.0);
    assert_eq!(under(growing).0, 2 << 30);
    assert!(memory < 2 << 30);
    let (slower, smaller_share) = (
        under(|it| it.processor_speed /= 2.0),
        under(|it| it.processors /= 2.0),
    );
    let memories = [slower.0, smaller_share.0];
    assert!(memories.iter().all(|&it| it > memory), "{memories:?}");
}

#[test]
fn figures_of_other_sizes_or_another_processor_are_not_used() {
    let figures = measured(|it| it.processor_speed = 0.5);
    assert_eq!(lambda().with_measured(&figures).processor_speed, 0.5);
    let resized = Platform::lambda(2000, 2 << 30, 900.0);
    let moved = Platform {
        architecture: skysort_core::cost::Architecture::Arm64,
        ..lambda()
    };
    for platform in [resized, moved] {
        assert_eq!(platform.with_measured(&figures), platform);
    }
}

#[test]
fn only_a_fleet_that_would_overload_the_inputs_bucket_has_fewer_lanes() {
    let files =
        Vec::from_iter((0..100_000).map(|it| InputFile::new(format!("{it}"), 1_000_000_000, "e")));
    let problem = Problem::new(Layout::default(), &Input::new(&files));
    let lanes = |concurrency, reads_per_s| {
        let platform = Platform {
            concurrency,
            reads_per_s,
            scratch_buckets: 64,
            reads_back: false,
            ..lambda().on_functions(20)
        };
        planner::plan(&problem, &platform).unwrap().lanes.get()
    };
    let found = [(2000, 5500.0), (10_000, 5500.0), (10_000, 55_000.0)].map(|it| lanes(it.0, it.1));
    assert_eq!(found, [3, 2, 3]);
}
