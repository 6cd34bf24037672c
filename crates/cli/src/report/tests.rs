//! The page, drawn for made-up jobs.

use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::session::{Attempt, Fate, Session};
use skysort_core::input::InputFile;
use skysort_core::names::JobId;
use skysort_core::plan::Plan;
use skysort_core::step::Kind;
use skysort_engine::Status;

use super::page;

fn status(attempts: Vec<Attempt>) -> Status {
    let seconds = attempts
        .iter()
        .map(|attempt| attempt.end_s.into())
        .fold(0.0, f64::max);
    let job = Job {
        scratch: Default::default(),
        id: JobId([0; 6]),
        engine: "1.0.0".into(),
        started_at: 0.0,
        input: "s3://lake/raw/".into(),
        files: Vec::new(),
        skipped: Vec::new(),
        layout: Default::default(),
        plan: Plan {
            run_bytes: None,
            workers: 2000,
            memory_bytes: 2 << 30,
            runs: 0,
            merges: Vec::new(),
        },
    };
    let sessions = vec![Session {
        seconds,
        ended: true,
        attempts,
        ..Session::default()
    }];
    Status {
        job,
        outcome: None,
        manifest: None,
        passes: Vec::new(),
        sessions,
        usage: Default::default(),
    }
}

fn attempt(pass: u8, start_s: f32, end_s: f32, fate: Fate) -> Attempt {
    let kind = if pass == 0 { Kind::Sort } else { Kind::Merge };
    Attempt {
        kind,
        pass,
        start_s,
        end_s,
        cells: 5,
        done: 5,
        repeat: false,
        fate,
        requests: 100,
        throttled: 0,
    }
}

fn render(status: &Status) -> String {
    page::render(&"s3://lake/sorted/".parse().unwrap(), status).into_string()
}

#[test]
fn names_stay_text() {
    let name = "</td></svg></title><script>alert(1)</script><img src=x onerror=\"alert(1)\">&amp;";
    let mut status = status(Vec::new());
    status.job.input = name.into();
    status
        .job
        .files
        .push(InputFile::new(name, 100, String::new()));
    status.job.skipped.push(name.into());
    status.outcome = Some(Outcome::Failed { error: name.into() });
    let page = page::render(&"s3://lake/<script>/".parse().unwrap(), &status).into_string();
    assert!(
        !page.contains("<script") && !page.contains("<img"),
        "{page}"
    );
    assert_eq!(
        page.matches("&lt;script&gt;alert(1)&lt;/script&gt;")
            .count(),
        4
    );
}

#[test]
fn two_thousand_workers_make_a_small_page_that_shows_every_kill() {
    let attempts = (0..6000_u16).map(|number| {
        let (pass, fate) = (
            (number / 2000) as u8,
            if number % 100 == 0 {
                Fate::Lost
            } else {
                Fate::Finished
            },
        );
        attempt(
            pass,
            f32::from(pass) * 80.0,
            f32::from(pass) * 80.0 + 75.0,
            fate,
        )
    });
    let page = render(&status(attempts.collect()));
    assert_eq!(page.matches("<circle").count(), 60);
    assert!(page.contains(">60 kills<"));
    assert!(
        page.contains(">2,000</text>") && !page.contains(">2,200</text>"),
        "rows are used again"
    );
    assert!(page.len() < 400_000, "{} bytes", page.len());
}

#[test]
fn only_a_commit_makes_stragglers_of_those_still_running() {
    let mut status = status(vec![attempt(0, 0.0, 1.0, Fate::Outlived)]);
    assert!(render(&status).contains(">0 stragglers<"));
    status.outcome = Some(Outcome::Committed { manifest_crc32: 0 });
    assert!(render(&status).contains(">1 straggler<"));
}

#[test]
fn a_slow_worker_is_a_straggler_even_if_it_finishes() {
    let attempts = [(0, 10.0), (0, 11.0), (0, 12.0), (0, 50.0), (1, 50.0)];
    let page = render(&status(
        attempts
            .map(|(pass, end_s)| attempt(pass, 0.0, end_s, Fate::Finished))
            .into(),
    ));
    assert!(
        page.contains(">1 straggler<") && page.contains("straggler in pass 1"),
        "{page}"
    );
}

#[test]
fn requests_are_spread_over_their_invocation() {
    let page = render(&status(vec![attempt(0, 0.0, 300.0, Fate::Finished); 30]));
    assert!(page.contains("served, at most 10 a second"), "{page}");
}

#[test]
fn a_job_that_took_no_time_has_finite_coordinates() {
    let page = render(&status(vec![attempt(0, 0.0, 0.0, Fate::Lost)]));
    assert!(
        page.contains("<circle") && !page.contains("NaN") && !page.contains("inf "),
        "{page}"
    );
}
