//! The table of the incidents that cost most.

use maud::{Markup, html};
use skysort_engine::job::{AttemptEntry, Reason};
use skysort_engine::plan::Kind;

use crate::history::{History, Incident, Invocation, Setback};
use crate::human;

/// So many are numbered, and shown at once.
pub const SHOWN: usize = 5;
/// So many more can be unfolded.
const FOLDED: usize = 200;
/// A longer error is cut short. The log has all of it.
const MOST_ERROR_CHARS: usize = 300;

/// The invocations whose incidents cost anything, with those that held work up longest first.
pub fn ranked<'a>(history: &'a History) -> Vec<&'a Invocation<'a>> {
    let cost = |it: &Invocation| it.setback.map_or((0.0, 0.0), |it| (it.late_s, it.wasted_s));
    let mut costly: Vec<_> = history.invocations.iter().collect();
    costly.retain(|it| cost(it) > (0.0, 0.0));
    costly.sort_by(|a, b| {
        let ((a_late_s, a_wasted_s), (b_late_s, b_wasted_s)) = (cost(a), cost(b));
        (b_late_s.total_cmp(&a_late_s)).then(b_wasted_s.total_cmp(&a_wasted_s))
    });
    costly
}

/// The section for the `ranked` incidents, of which there is at least one.
pub fn section(ranked: &[&Invocation]) -> Markup {
    let (shown, rest) = ranked.split_at(ranked.len().min(SHOWN));
    let folded = &rest[..rest.len().min(FOLDED)];
    html! {
        h2 { "The incidents that cost most" }
        (table(shown, 1))
        @if !folded.is_empty() {
            details {
                summary {
                    "The next " (folded.len())
                    @if folded.len() < rest.len() { ", of " (human::count(rest.len(), "other")) }
                }
                (table(folded, shown.len() + 1))
            }
        }
        p.note {
            "\"Late by\" is how much later than usual that worker's share was stored, by it or by "
            "those that took over. \"Wasted\" is its own time beyond the usual for what it stored."
        }
    }
}

fn table(invocations: &[&Invocation], first_number: usize) -> Markup {
    html! {
        table.incidents {
            tr { th { "No." } th { "What happened" } th.number { "Late by" } th.number { "Wasted" } }
            @for (invocation, number) in invocations.iter().zip(first_number..) {
                @if let Some(setback) = &invocation.setback {
                    tr {
                        td { (number) }
                        td {
                            b { (setback.incident.noun()) ": " }
                            span.name { (cause(invocation.attempt, setback)) }
                            p.note { (circumstances(invocation)) }
                        }
                        td.number { (human::seconds(setback.late_s)) }
                        td.number { (human::seconds(setback.wasted_s)) }
                    }
                }
            }
        }
    }
}

fn cause(attempt: &AttemptEntry, setback: &Setback) -> String {
    let error = attempt.error.as_deref().map(|error| {
        let mut brief: String = error.chars().take(MOST_ERROR_CHARS).collect();
        brief.extend((brief.len() < error.len()).then_some('…'));
        human::printable(&brief)
    });
    let mut cause = match (setback.incident, setback.slowness) {
        (Incident::Killed | Incident::Failed, ..) => {
            return error.unwrap_or_else(|| "it stopped, and gave no reason".to_owned());
        }
        (Incident::Straggler, times) => {
            format!("it took {:.1} times the usual time", times.unwrap_or(1.0))
        }
        (Incident::Repair, ..) if attempt.reason == Reason::Repair => {
            "a temporary file was lost or damaged, and was made again".into()
        }
        (Incident::Repair, ..) => "it took over from another, and stored nothing".into(),
        (Incident::Backup, ..) => "it was started as a stand-by, and was not needed".into(),
    };
    if attempt.throttled > 0 {
        let requests = human::count(attempt.throttled, "request");
        cause += &format!("; the store refused {requests}");
    }
    cause.extend(error.map(|error| format!("; its last error was: {error}")));
    cause
}

fn circumstances(invocation: &Invocation) -> String {
    let attempt = invocation.attempt;
    let work = match attempt.kind {
        Kind::List => "listing the input",
        Kind::Probe => "measuring a worker",
        Kind::Sort => "sorting",
        Kind::Merge => "merging",
        Kind::Cut => "dividing the keys into ranges",
        Kind::Digest => "gathering indexes",
        Kind::Join => "joining files",
        Kind::Audit => "looking for lost intermediates",
        Kind::Tally => "checking the result",
        Kind::Generate | Kind::Scan => "reading or writing records",
    };
    let share = match attempt.kind.is_bulk() {
        true => human::percent(attempt.done.into(), attempt.cells.into()),
        false => return when(invocation, work),
    };
    format!("{} It stored {share} of its share.", when(invocation, work))
}

fn when(invocation: &Invocation, work: &str) -> String {
    format!(
        "Pass {}, {work}, from {:.1} s to {:.1} s.",
        invocation.attempt.pass + 1,
        invocation.start_s,
        invocation.end_s
    )
}
