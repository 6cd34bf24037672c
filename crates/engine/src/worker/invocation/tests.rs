//! An invocation against a scripted store, in virtual time.

use skysort_core::allowance::Allowance;
use skysort_core::commit::{Destination, InspectTask};
use skysort_core::cost::{Architecture, Prices};
use skysort_core::formats::job::{Decision, Outcome};
use skysort_core::formats::manifest::Expected;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{StorageClass, Waivers};
use skysort_core::names::{DUPLICATE_SUFFIX, Generation, JobId, MANIFEST, Scratch, next_edition};
use skysort_core::records::{Generator, Keys, Summary};
use skysort_core::task::{Context, Heartbeat, Work};

use super::*;
use crate::store::scripted::{FOR_EVER, Fate, SECOND, Scripted};
use crate::store::{Condition, Fault, Payload};
use crate::worker::{Cell, store_stop};

const CELLS: u32 = 100;
const TIMEOUT: Duration = Duration::from_secs(900);

fn allowance(dollars: f64) -> Allowance {
    Allowance {
        dollars,
        prices: Prices::lambda(Architecture::X86_64),
        billed_bytes: 1 << 30,
        reads_input: false,
    }
}

fn task(allowance: Allowance) -> Task {
    Task {
        context: Context {
            engine: String::new(),
            output: "s3://bucket/".to_owned(),
            scratch: Scratch::default(),
            job: JobId([0; 6]),
            generation: None,
            is_committed: false,
            notes_uploads: false,
            form: Default::default(),
            waivers: Waivers::default(),
            memory_bytes: allowance.billed_bytes,
            spare_bytes: 0,
            counted_bytes: None,
            timeout: None,
            patience_s: 75.0,
        },
        cells: 0..CELLS,
        replace: false,
        destinations: [].into(),
        heartbeat: Some(Heartbeat {
            name: "record".to_owned(),
            period: 10 * SECOND,
            launch: None,
            trial: None,
            pace: None,
            keeps_receipts: false,
        }),
        reads_per_s: None,
        silence: None,
        allowance: Some(allowance),
        work: Work::Generate {
            generator: Generator {
                keys: Keys::Clickstream,
                seed: 0,
                records: CELLS.into(),
            },
            files: CELLS,
        },
    }
}

fn invocation(allowance: Allowance, store: Fate) -> Invocation {
    let task = task(allowance);
    let output = task.context.output.parse().unwrap();
    Invocation::new(task, Scripted::new([], store).client(0).0, &output)
}

/// Makes each cell from so many `reads` side by side, and so much `time`.
async fn run(allowance: Allowance, store: Fate, reads: usize, time: Duration) -> Report {
    let produce = async |invocation: &Invocation, outbox: Outbox| {
        for number in 0..CELLS {
            let reads = (0..reads).map(|_| invocation.output.open("input", 0..1, None));
            let opened = futures::future::try_join_all(reads).await;
            opened.map_err(store_stop)?;
            sleep(time).await;
            outbox.send(Cell {
                number,
                object: Some(vec![0].into()),
                summary: None,
            })?;
        }
        Ok(())
    };
    invocation(allowance, store).run(TIMEOUT, produce).await
}

#[track_caller]
fn assert_spent(allowance: Allowance, report: &Report) {
    let cost = allowance.cost(report.elapsed, report.usage.requests, report.read_bytes);
    let least = allowance.dollars - allowance.closing_dollars() - 0.000_01;
    assert!((least..=allowance.dollars).contains(&cost), "${cost}");
    assert_eq!((&report.stop, report.is_spent), (&Some(Stop::Yield), true));
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_slow_or_reads_much_stops_at_its_allowance_and_keeps_its_cells() {
    let allowance = allowance(0.001);
    for (reads, time) in [(0, 5 * SECOND), (500, Duration::ZERO)] {
        let report = run(allowance, Fate::Served, reads, time).await;
        assert_spent(allowance, &report);
        assert!(report.done.len() >= 4, "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_store_can_make_a_worker_pass_its_allowance() {
    let stores = [
        Fate::AnswersAfter(FOR_EVER),
        Fate::Trickles(FOR_EVER),
        Fate::Fails(|| Fault::Unanswered(String::new())),
        Fate::Fails(|| Fault::Throttled),
    ];
    let allowance = allowance(0.0003);
    for (store, reads) in stores.into_iter().flat_map(|it| [(it, 0), (it, 100)]) {
        assert_spent(allowance, &run(allowance, store, reads, SECOND).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_cannot_be_written_does_not_hold_a_worker_that_has_finished() {
    let produce = async |_: &Invocation, outbox: Outbox| {
        outbox.advance(0);
        sleep(SECOND).await;
        Ok(())
    };
    let down = Fate::Fails(|| Fault::Transient(String::new()));
    let report = invocation(allowance(1.0), down).run(TIMEOUT, produce).await;
    assert!(report.elapsed < 8 * SECOND, "{:?}", report.elapsed);
}

#[tokio::test(start_paused = true)]
async fn retrieval_fees_count_against_the_allowance() {
    let standard = allowance(0.01);
    let report = run(standard, Fate::Served, 20, SECOND).await;
    assert_eq!((report.done.len() as u32, report.is_spent), (CELLS, false));

    let glacier = Allowance {
        prices: (standard.prices).with_input([(StorageClass::GlacierInstant, 1)]),
        reads_input: true,
        ..standard
    };
    assert_spent(glacier, &run(glacier, Fate::Served, 20, SECOND).await);
}

fn expected(task: &Task, parts: u32) -> Expected {
    Expected {
        key_columns: Vec::new(),
        sifted: Default::default(),
        together_bytes: Default::default(),
        job: task.context.job,
        form: task.context.form.clone(),
        schema: Vec::new(),
        profile: None,
        census: Vec::new(),
        ties: Default::default(),
        parts,
        bytes: 0,
        read: None,
        skipped: Vec::new(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_cannot_read_all_its_parts_in_time_reports_on_some() {
    let mut invocation = invocation(allowance(1.0), Fate::AnswersAfter(SECOND));
    let (task, timeout) = (&mut invocation.task, 60 * SECOND);
    (task.cells, task.heartbeat, task.context.timeout) = (0..1, None, Some(timeout));
    task.work = Work::Inspect(InspectTask {
        expected: expected(task, 256),
        cells: (0..256).collect(),
        editions: Default::default(),
        is_listed: false,
    });
    let report = invocation.run(timeout, crate::worker::produce).await;
    assert_eq!((report.stop, report.done), (None, vec![0]));
    assert!((1..256).contains(&report.inspected.len()));
}

/// A tally goes on after the commit, and a merger does not.
#[tokio::test]
async fn a_late_worker_removes_its_writes_only_once_the_clean_up_has_begun() {
    for (is_tally, is_swept) in [(true, true), (true, false), (false, true), (false, false)] {
        let folder = tempfile::tempdir().unwrap();
        let output: Location = folder.path().to_str().unwrap().parse().unwrap();
        let (mut task, generation) = (task(allowance(1.0)), Generation(1));
        let job = task.context.job;
        (task.context.generation, task.context.is_committed) = (Some(generation), is_tally);
        let record = format!("{}late", job.attempts_folder());
        task.heartbeat.as_mut().unwrap().name = record.clone();
        let blank = Series::Blanks.name(job, 0);
        let produce = async |invocation: &Invocation, _| {
            let outcome = seal(&Outcome::Committed { manifest_crc32: 0 }).into();
            invocation.note_written(blank.clone());
            let names = [blank.clone(), generation.outcome(), generation.sweep(job)];
            for name in &names[..2 + usize::from(is_swept)] {
                let put = invocation.output.put(name, &outcome, &Condition::Absent);
                put.await.unwrap();
            }
            Ok(())
        };
        let invocation = Invocation::new(task, Stores::local(SECOND, Box::new(drop)), &output);
        assert!(!invocation.had_ended().await);
        invocation.run(TIMEOUT, produce).await;
        let stays = [record, blank].map(|name| folder.path().join(name).exists());
        assert_eq!(stays, [!is_swept; 2], "{is_tally} {is_swept}");
    }
}

/// The driver has deleted the damaged first edition, and so has left its name free for a slow worker.
#[tokio::test]
async fn a_late_worker_removes_its_part_only_if_the_manifest_lists_another_edition() {
    for (is_renamed, is_published) in [(true, true), (true, false), (false, true)] {
        let folder = tempfile::tempdir().unwrap();
        let output: Location = folder.path().to_str().unwrap().parse().unwrap();
        let (mut task, generation) = (task(allowance(1.0)), Generation(1));
        task.context.generation = Some(generation);
        let (job, own) = (task.context.job, task.context.name(Series::Parts, 0));
        let chosen = if is_renamed {
            next_edition(&own)
        } else {
            own.clone()
        };
        let mut summary = Summary::default();
        summary.absorb(&task.context.form.layout(), &[0; 100]);
        let expected = Expected {
            bytes: 100,
            ..expected(&task, 1)
        };
        let manifest = expected.prove(vec![(chosen, summary)]).unwrap();
        let decision = Decision {
            job: Some(job),
            renamed: manifest.renamed(),
            dropped: None,
            outcome: Outcome::Committed { manifest_crc32: 0 },
        };
        let produce = async |invocation: &Invocation, _| {
            invocation.note_written(own.clone());
            let objects = [
                (own.clone(), vec![0]),
                (generation.outcome(), seal(&decision)),
                (MANIFEST.to_owned(), manifest.encode()),
            ];
            for (name, bytes) in objects.into_iter().take(2 + usize::from(is_published)) {
                let payload = bytes.into();
                let put = invocation.output.put(&name, &payload, &Condition::Absent);
                put.await.unwrap();
            }
            Ok(())
        };
        let invocation = Invocation::new(task, Stores::local(SECOND, Box::new(drop)), &output);
        assert!(!invocation.had_ended().await);
        invocation.run(TIMEOUT, produce).await;
        assert_eq!(
            folder.path().join(own).exists(),
            !(is_renamed && is_published)
        );
    }
}

/// A result that is being moved has lost its records and its manifest, but not yet its parts.
#[tokio::test]
async fn a_late_worker_deletes_no_part_for_the_lack_of_records() {
    let cancelled = Some(Outcome::Cancelled);
    for (outcome, has_record) in [(None, false), (cancelled.clone(), false), (cancelled, true)] {
        let folder = tempfile::tempdir().unwrap();
        let output: Location = folder.path().to_str().unwrap().parse().unwrap();
        let (mut task, generation) = (task(allowance(1.0)), Generation(1));
        task.context.generation = Some(generation);
        let written = [Series::Parts, Series::Blanks].map(|it| task.context.name(it, 0));
        let produce = async |invocation: &Invocation, _| {
            let put = async |name: &str, bytes: Vec<u8>| {
                let payload = bytes.into();
                let put = invocation.output.put(name, &payload, &Condition::Absent);
                put.await.unwrap();
            };
            for name in &written {
                invocation.note_written(name.clone());
                put(name, vec![0]).await;
            }
            if let Some(outcome) = &outcome {
                put(&generation.outcome(), seal(outcome)).await;
            }
            if has_record {
                put(&generation.job(), vec![0]).await;
            }
            Ok(())
        };
        let invocation = Invocation::new(task, Stores::local(SECOND, Box::new(drop)), &output);
        assert!(!invocation.had_ended().await);
        invocation.run(TIMEOUT, produce).await;
        let stays = written.map(|name| folder.path().join(name).exists());
        assert_eq!(stays, [!has_record, false]);
    }
}

/// Its first look was before the job ended, or before OUTPUT was emptied.
#[tokio::test]
async fn no_file_of_a_result_lands_once_its_job_has_ended_or_is_gone() {
    for (has_record, has_outcome, is_mending) in
        (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0))
    {
        let folder = tempfile::tempdir().unwrap();
        let location = folder.path().to_str().unwrap().parse().unwrap();
        let store = Stores::local(SECOND, Box::new(drop)).open(&location);
        let (mut context, generation) = (task(allowance(1.0)).context, Generation(1));
        (context.generation, context.is_committed) = (Some(generation), is_mending);
        let payload = seal(&Outcome::Cancelled).into();
        for (name, is_there) in [
            (generation.job(), has_record),
            (generation.outcome(), has_outcome),
        ] {
            if is_there {
                store
                    .put(&name, &payload, &Condition::Absent)
                    .await
                    .unwrap();
            }
        }
        let name = context.name(Series::Parts, 0);
        let written = crate::commit::create(&store, &context, &name, &payload).await;
        let lands = has_record && (is_mending || !has_outcome);
        assert_eq!(written.unwrap().is_some(), lands);
        let files = store.objects("").await.unwrap();
        let parts = files.iter().filter(|it| it.path.contains(&name));
        assert_eq!(parts.count(), usize::from(lands));
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_worker_that_is_killed_after_a_late_write_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let output: Location = folder.path().to_str().unwrap().parse().unwrap();
    let (mut task, generation) = (task(allowance(1.0)), Generation(1));
    task.context.generation = Some(generation);
    let file = folder.path().join(task.context.name(Series::Generated, 0));
    let produce = async |invocation: &Invocation, outbox: Outbox| {
        let outcome = seal(&Outcome::Cancelled).into();
        let name = generation.outcome();
        let put = invocation.output.put(&name, &outcome, &Condition::Absent);
        put.await.unwrap();
        outbox.send(Cell {
            number: 0,
            object: Some(vec![0].into()),
            summary: None,
        })?;
        std::future::pending().await
    };
    let invocation = Invocation::new(task, Stores::local(SECOND, Box::new(drop)), &output);
    assert!(!invocation.had_ended().await);
    let killed = async {
        while !file.exists() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = invocation.run(TIMEOUT, produce) => {}
        () = killed => {}
    }
    assert!(!file.exists(), "known issue: it stays until `clean`");
}

#[tokio::test]
async fn a_worker_that_is_told_to_stop_sees_its_repair_through() {
    let folder = tempfile::tempdir().unwrap();
    let location = folder.path().to_str().unwrap().parse().unwrap();
    let store = Stores::local(60 * SECOND, Box::new(drop)).open(&location);
    let [damaged, sound] = [0, 1].map(|byte| Payload {
        label: Some("label".to_owned()),
        ..vec![byte].into()
    });
    let put = store.put("part", &damaged, &Condition::Absent);
    put.await.unwrap();
    let destination = Destination {
        name: "part".to_owned(),
        occupant: store.head("part").await.unwrap().map(|it| it.etag),
    };
    sound.abandon.cancel();
    let context = task(allowance(1.0)).context;
    let mended = crate::commit::mend(&store, &context, &destination, sound);
    mended.await.unwrap();
    assert_eq!(std::fs::read(folder.path().join("part")).unwrap(), [1]);
}

#[tokio::test]
async fn a_twin_counts_the_refusal_of_its_last_record() {
    let folder = tempfile::tempdir().unwrap();
    let output: Location = folder.path().to_str().unwrap().parse().unwrap();
    std::fs::write(folder.path().join("record"), seal(&Report::default())).unwrap();
    let stores = Stores::local(TIMEOUT, Box::new(drop));
    let twin = Invocation::new(task(allowance(1.0)), stores, &output);
    let reply = twin.run(TIMEOUT, async |_, _| Ok(())).await;
    let record = std::fs::read(folder.path().join(format!("record{DUPLICATE_SUFFIX}")));
    let record: Report = unseal(&record.unwrap()).unwrap();
    assert_eq!([record, reply].map(|it| it.usage.requests.put), [2, 2]);
}
