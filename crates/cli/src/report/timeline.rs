//! Every invocation as a bar in time.
//!
//! Rows are a fraction of a pixel when there are thousands, so the ordinary bars of a pass merge into one shape.
//! Incidents are dots and stripes on top, no thinner than the eye can find.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use maud::{Markup, html};

use super::plot::{Axis, Plot, legend, tidy};
use crate::history::{History, Incident, Invocation};
use crate::{figures, human};

const MOST_HEIGHT: f64 = 360.0;
const ROW_HEIGHT: f64 = 18.0;
const THINNEST_STRIPE: f64 = 0.9;
const NARROWEST_BAR: f64 = 0.6;

pub fn draw(history: &History) -> Markup {
    let rows = rows(&history.invocations);
    let row_count = rows.iter().max().map_or(1, |row| row + 1) as f64;
    let height = (row_count * ROW_HEIGHT).clamp(60.0, MOST_HEIGHT);
    let plot = Plot {
        across: Axis::seconds(history.seconds),
        up: Axis::count(row_count),
        height,
    };
    let gap = if height / row_count < 3.0 { 0.0 } else { 1.0 };
    let bar_thickness = height / row_count - gap;
    let stripe_thickness = (bar_thickness / 3.0).max(THINNEST_STRIPE);
    let bar = |invocation: &Invocation, row: usize, thickness: f64| {
        let (left, top) = (
            plot.x(invocation.start_s),
            tidy(plot.y(row as f64 + 0.5) - thickness / 2.0),
        );
        let width = (plot.x(invocation.end_s) - left - gap).max(NARROWEST_BAR);
        format!("M{left} {top}h{}v{}H{left}z", tidy(width), tidy(thickness))
    };

    let mut passes = BTreeMap::<u8, String>::new();
    let mut incidents = Vec::new();
    for (invocation, &row) in history.invocations.iter().zip(&rows) {
        passes
            .entry(invocation.attempt.pass)
            .or_default()
            .push_str(&bar(invocation, row, bar_thickness));
        incidents.extend(
            invocation
                .incident
                .map(|incident| (incident, invocation, row)),
        );
    }
    incidents.sort_by_key(|(incident, ..)| *incident);

    let pass_keys = passes
        .keys()
        .map(|&pass| (pass_class(pass), figures::pass_name(pass.into())));
    let incident_keys = Incident::ALL.map(|kind| {
        (
            kind.noun().into(),
            human::count(history.count(kind), kind.noun()),
        )
    });
    let bars = html! {
        @for (&pass, bars) in &passes { path class=(pass_class(pass)) d=(bars) {} }
        @for &(incident, invocation, row) in &incidents {
            g class=(incident.noun()) {
                title { (describe(incident, invocation)) }
                @if incident >= Incident::Failed {
                    circle cx=(plot.x(invocation.end_s)) cy=(plot.y(row as f64 + 0.5)) r="3" {}
                } @else {
                    path d=(bar(invocation, row, stripe_thickness)) {}
                }
            }
        }
        @for (start_s, session) in history.sessions.iter().skip(1) {
            path.resume d={ "M" (plot.x(*start_s)) " 0V" (plot.y(0.0)) } {
                title { "Resumed at " (human::moment(session.started_at)) }
            }
        }
    };
    html! { (legend(pass_keys.chain(incident_keys))) (plot.draw("Each invocation as a bar in time", bars)) }
}

/// Gives each invocation the lowest row that is free when it starts. So there are as many rows as ever ran at once.
fn rows(invocations: &[Invocation]) -> Vec<usize> {
    let microseconds = |seconds| (seconds * 1e6) as u64;
    let (mut busy, mut free) = (BinaryHeap::new(), BinaryHeap::new());
    let place = |invocation: &Invocation| {
        while let Some(&Reverse((end, row))) = busy.peek()
            && end <= microseconds(invocation.start_s)
        {
            busy.pop();
            free.push(Reverse(row));
        }
        let row = free.pop().map_or(busy.len(), |Reverse(row)| row);
        busy.push(Reverse((microseconds(invocation.end_s), row)));
        row
    };
    invocations.iter().map(place).collect()
}

fn pass_class(pass: u8) -> String {
    format!("pass{}", pass % 3)
}

fn describe(
    incident: Incident,
    Invocation {
        attempt,
        start_s,
        end_s,
        ..
    }: &Invocation,
) -> String {
    let (noun, pass, cells) = (
        incident.noun(),
        attempt.pass + 1,
        human::count(attempt.cells, "cell"),
    );
    format!(
        "{noun} in pass {pass}: {:?} of {cells}, from {start_s:.1} s to {end_s:.1} s",
        attempt.kind
    )
    .to_lowercase()
}
