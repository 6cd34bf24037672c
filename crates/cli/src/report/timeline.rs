//! Every invocation as a bar in time.
//!
//! Rows are a fraction of a pixel when there are thousands, so the ordinary bars of a pass merge
//! into one shape. Incidents are lines and dots on top, whose thickness the style sheet fixes.

use std::collections::BTreeMap;
use std::fmt::Write;

use maud::{Markup, html};

use super::plot::{Axis, Plot, legend, pass_class};
use crate::history::{self, History, Incident, Invocation};
use crate::{figures, human};

/// In CSS pixels, as are the next two.
const ROW_HEIGHT: f64 = 18.0;
const HEIGHTS: (f64, f64) = (72.0, 340.0);
/// Bars have a gap between them if a row is at least this high.
const SEPARATE_ROW_HEIGHT: f64 = 4.0;

/// The picture, with the `numbered` incidents marked as they are in their table.
pub fn draw(history: &History, numbered: &[&Invocation]) -> Markup {
    let rows = history::rows(history.invocations.iter().map(|it| (it.start_s, it.end_s)));
    let row_count = rows.iter().max().map_or(1, |row| row + 1) as f64;
    let plot = Plot {
        across: Axis::seconds(history.seconds),
        up: Axis::count(row_count),
        height: (row_count * ROW_HEIGHT).clamp(HEIGHTS.0, HEIGHTS.1),
    };
    let separate = plot.height / row_count >= SEPARATE_ROW_HEIGHT;
    let margin = if separate { 0.08 } else { 0.0 };

    let mut passes = BTreeMap::<u8, String>::new();
    let mut incidents = BTreeMap::<Incident, String>::new();
    let mut labels = Vec::new();
    for (invocation, &row) in history.invocations.iter().zip(&rows) {
        let row = row as f64;
        let left = plot.x(invocation.start_s);
        let right = plot.x(invocation.end_s);
        let [top, middle, bottom] = [1.0 - margin, 0.5, margin].map(|up| plot.y(row + up));
        let bar = format!("M{left} {top}H{right}V{bottom}H{left}z");
        if let Some(incident) = invocation.setback.map(|setback| setback.incident) {
            let shapes = incidents.entry(incident).or_default();
            _ = match incident {
                Incident::Repair | Incident::Backup => write!(shapes, "{bar}"),
                Incident::Straggler => write!(shapes, "M{left} {middle}H{right}"),
                // A line of no length, whose round ends make a dot that stretching leaves round.
                Incident::Failed | Incident::Killed => write!(shapes, "M{right} {middle}h0"),
            };
        }
        *passes.entry(invocation.attempt.pass).or_default() += &bar;
        if let Some(index) = numbered.iter().position(|it| std::ptr::eq(*it, invocation)) {
            let style = plot.place(invocation.start_s, row + 0.5);
            labels.push(html! { b.mark style=(style) { (index + 1) } });
        }
    }

    let pass_keys = passes
        .keys()
        .map(|&pass| (pass_class(pass), figures::pass_name(pass.into())));
    let incident_keys = Incident::ALL.map(|kind| {
        let count = human::count(history.count(kind), kind.noun());
        (kind.noun().to_owned(), count)
    });
    let shapes = html! {
        @for (&pass, bars) in &passes { path class=(pass_class(pass)) d=(bars) {} }
        @for (incident, shapes) in &incidents { path class=(incident.noun()) d=(shapes) {} }
        @for run in history.runs.iter().skip(1) {
            path.resume d={ "M" (plot.x(run.start_s)) " 0V" (plot.y(0.0)) } {}
        }
    };
    let description = "Each invocation as a bar in time, in as many rows as ran at once";
    html! {
        (legend(pass_keys.chain(incident_keys)))
        (plot.draw(description, shapes, html! { @for label in labels { (label) } }))
    }
}
