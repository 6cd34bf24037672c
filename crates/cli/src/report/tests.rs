//! The page's sections, drawn for made-up sessions. `tests/jobs/report.rs` checks whole pages
//! against the stand-in's logs, and `tests/browser` at the repository's root how they look.

use skysort_engine::job::{AttemptEntry, Fate};

use super::{charts, incidents, stages, timeline};
use crate::history::samples::{attempt, session};
use crate::history::{History, Pass};

fn render(attempts: Vec<AttemptEntry>) -> String {
    let sessions = [session(attempts)];
    let history = History::new(&sessions, true);
    let passes = Pass::all(&history, [1e9; 3]);
    let costly = incidents::ranked(&history);
    let sections = [
        stages::section(&history, &passes, true),
        timeline::draw(&history, &costly[..costly.len().min(incidents::SHOWN)]),
        incidents::section(&costly),
        charts::requests(&history),
    ];
    sections.map(|section| section.into_string()).concat()
}

fn killed(attempt: AttemptEntry, error: &str) -> AttemptEntry {
    AttemptEntry {
        fate: Fate::Lost,
        done: 0,
        error: Some(error.to_owned()),
        ..attempt
    }
}

#[test]
fn a_workers_error_stays_text() {
    let error = "</td></svg><script>alert(1)</script>";
    let page = render(vec![killed(attempt(0, 0.0, 1.0), error)]);
    assert!(!page.contains("<script"), "{page}");
    assert!(page.contains("&lt;script&gt;alert(1)"), "{page}");
}

#[test]
fn two_thousand_workers_make_a_small_page_that_shows_every_kill() {
    let attempts = (0..6000_u16).map(|number| {
        let pass = (number / 2000) as u8;
        let start_s = f32::from(pass) * 80.0;
        match attempt(pass, start_s, start_s + 75.0) {
            attempt if number % 100 == 0 => killed(attempt, "Runtime.ExitError"),
            attempt => attempt,
        }
    });
    let page = render(attempts.collect());
    assert!(page.contains(">60 kills<"));
    assert_eq!(page.matches("h0").count(), 60, "a dot for each");
    assert_eq!(page.matches("Runtime.ExitError").count(), 60);
    assert!(
        page.contains(">2,000<") && !page.contains(">2,500<"),
        "rows are used again"
    );
    assert!(page.len() < 400_000, "{} bytes", page.len());
}

#[test]
fn the_incident_that_held_work_up_longest_comes_first() {
    let mut attempts = vec![attempt(0, 0.0, 12.0); 9];
    attempts.push(killed(attempt(0, 0.0, 3.0), "out of memory"));
    attempts.push(attempt(0, 0.0, 60.0));
    let page = render(attempts);
    let place = |text| {
        page.find(text)
            .unwrap_or_else(|| panic!("no {text} in {page}"))
    };
    assert!(place("5.0 times the usual time") < place("out of memory"));
    assert!(page.contains(">48 s<"), "{page}");
}

#[test]
fn requests_are_spread_over_their_invocation() {
    let page = render(vec![attempt(0, 0.0, 300.0); 30]);
    assert!(page.contains("3,000 served, at most 10 a second"), "{page}");
}

#[test]
fn a_job_that_took_no_time_has_finite_figures() {
    let page = render(vec![attempt(0, 0.0, 0.0), killed(attempt(0, 0.0, 0.0), "")]);
    assert!(!page.contains("NaN") && !page.contains("inf"), "{page}");
}
