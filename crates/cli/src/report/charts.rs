//! The rates of requests, and the balance of the result's files.

use maud::{Markup, html};
use skysort_core::formats::manifest::File;
use skysort_core::formats::session::Attempt;

use super::plot::{Axis, Plot, legend};
use crate::history::History;
use crate::human;

/// A chart has at most this many columns.
const COLUMNS: usize = 300;
const HEIGHT: f64 = 110.0;
/// The room above the highest column.
const HEADROOM: f64 = 1.1;

/// Requests and 503s a second.
pub fn requests(history: &History) -> Markup {
    let (served, refused) = (
        rates(history, |it| it.requests),
        rates(history, |it| it.throttled),
    );
    let peak = |rates: &[f64]| rates.iter().copied().fold(0.0, f64::max);
    let up = Axis::count(peak(&served).max(peak(&refused)) * HEADROOM);
    let plot = Plot {
        across: Axis::seconds(history.seconds),
        up,
        height: HEIGHT,
    };
    let key = |class: &str, rates| {
        (
            class.to_owned(),
            format!(
                "{class}, at most {} a second",
                (up.label)(peak(rates).round())
            ),
        )
    };
    html! {
        (legend([key("served", &served), key("throttled", &refused)]))
        (plot.draw("Store requests a second", html! {
            path.served d=(plot.columns(&served)) {}
            path.throttled d=(plot.columns(&refused)) {}
        }))
    }
}

/// A rate for each column. A worker reports only totals, so each is spread evenly over its invocation.
fn rates(history: &History, count: fn(&Attempt) -> u32) -> Vec<f64> {
    let column_s = history.seconds.max(1e-3) / COLUMNS as f64;
    let column = |seconds| ((seconds / column_s) as usize).min(COLUMNS - 1);
    let mut rates = vec![0.0; COLUMNS];
    for invocation in &history.invocations {
        let covered = &mut rates[column(invocation.start_s)..=column(invocation.end_s)];
        let rate = f64::from(count(invocation.attempt)) / (covered.len() as f64 * column_s);
        covered.iter_mut().for_each(|sum| *sum += rate);
    }
    rates
}

/// The size of each of `files`, of which there is at least one. Where several share a column, it shows the extremes.
pub fn balance(files: &[File]) -> Markup {
    let count = files.len().min(COLUMNS);
    let sizes = |number: usize| {
        files[number * files.len() / count..(number + 1) * files.len() / count]
            .iter()
            .map(|file| file.bytes)
    };
    let least: Vec<_> = (0..count)
        .map(|number| sizes(number).min().unwrap_or(0) as f64)
        .collect();
    let most: Vec<_> = (0..count)
        .map(|number| sizes(number).max().unwrap_or(0) as f64)
        .collect();
    let (smallest, largest) = (
        least.iter().copied().fold(f64::MAX, f64::min),
        most.iter().copied().fold(0.0, f64::max),
    );
    let mean = files.iter().map(|file| file.bytes as f64).sum::<f64>() / files.len() as f64;
    let plot = Plot {
        across: Axis::count(files.len() as f64),
        up: Axis::bytes(largest * HEADROOM),
        height: HEIGHT,
    };
    let key = |class: &str, bytes| {
        (
            class.to_owned(),
            format!("{class} {}", human::bytes(bytes as u64)),
        )
    };
    let (class, words) = key("largest", largest);
    let largest_key = (
        class,
        format!("{words}, {:.2} times the mean", largest / mean.max(1.0)),
    );
    html! {
        (legend([key("smallest", smallest), key("mean", mean), largest_key]))
        (plot.draw("The size of each file of the result, in key order", html! {
            path.largest d=(plot.columns(&most)) {}
            path.smallest d=(plot.columns(&least)) {}
            path.mean d={ "M" (plot.x(0.0)) " " (plot.y(mean)) "H" (plot.x(plot.across.end)) } {}
        }))
    }
}
