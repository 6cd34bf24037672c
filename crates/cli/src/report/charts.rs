//! The rates of requests, and the sizes of the result's files.

use indicatif::HumanCount;
use maud::{Markup, html};
use skysort_engine::job::AttemptEntry;
use skysort_engine::result::File;

use super::plot::{Axis, Plot, legend};
use crate::history::History;
use crate::human;

/// A chart has at most this many columns.
const COLUMNS: usize = 300;
/// In CSS pixels.
const HEIGHT: f64 = 110.0;
/// The room above the highest column.
const HEADROOM: f64 = 1.1;

/// The workers' requests a second, served and refused.
pub fn requests(history: &History) -> Markup {
    let served = Requests::new("served", history, |it| it.requests.total());
    let refused = Requests::new("refused", history, |it| it.throttled.into());
    let plot = Plot {
        across: Axis::seconds(history.seconds),
        up: Axis::count(served.peak().max(refused.peak()) * HEADROOM),
        height: HEIGHT,
    };
    let shapes = html! {
        @for it in [&served, &refused] { path class=(it.name) d=(plot.columns(&it.rates)) {} }
    };
    html! {
        h2 { "Workers' requests to the store, each second" }
        (legend([served.key(), refused.key()]))
        (plot.draw("Requests a second, served and refused", shapes, html! {}))
        p.note {
            "Refused means answered with 503. "
            "Each worker's requests are spread evenly over its invocation, which flattens bursts."
        }
    }
}

/// One kind of request over time.
struct Requests {
    name: &'static str,
    total: u64,
    /// For each column.
    rates: Vec<f64>,
}

impl Requests {
    fn new(name: &'static str, history: &History, count: fn(&AttemptEntry) -> u64) -> Self {
        let column_s = history.seconds.max(1e-3) / COLUMNS as f64;
        let column = |seconds| ((seconds / column_s) as usize).min(COLUMNS - 1);
        let mut rates = vec![0.0; COLUMNS];
        let mut total = 0;
        for invocation in &history.invocations {
            let count = count(invocation.attempt);
            let covered = &mut rates[column(invocation.start_s)..=column(invocation.end_s)];
            let rate = count as f64 / (covered.len() as f64 * column_s);
            covered.iter_mut().for_each(|sum| *sum += rate);
            total += count;
        }
        Self { name, total, rates }
    }

    fn peak(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    fn key(&self) -> (String, String) {
        let [total, peak] = [self.total, self.peak().round() as u64].map(HumanCount);
        let words = format!("{total} {}, at most {peak} a second", self.name);
        (self.name.to_owned(), words)
    }
}

/// The size of each of `files`, of which there is at least one. Where several share a column, it
/// shows the extremes.
pub fn balance(files: &[File]) -> Markup {
    let count = files.len().min(COLUMNS);
    let extremes = |choose: fn(u64, u64) -> u64| -> Vec<f64> {
        let column =
            |number| &files[number * files.len() / count..(number + 1) * files.len() / count];
        let extreme = |number| column(number).iter().map(|file| file.bytes).reduce(choose);
        (0..count)
            .filter_map(extreme)
            .map(|bytes| bytes as f64)
            .collect()
    };
    let least = extremes(u64::min);
    let most = extremes(u64::max);
    let smallest = least.iter().copied().fold(f64::MAX, f64::min);
    let largest = most.iter().copied().fold(0.0, f64::max);
    let mean = files.iter().map(|file| file.bytes as f64).sum::<f64>() / files.len() as f64;
    let plot = Plot {
        across: Axis::count(files.len() as f64),
        up: Axis::bytes(largest * HEADROOM),
        height: HEIGHT,
    };
    let keys =
        [("smallest", smallest), ("mean", mean), ("largest", largest)].map(|(name, bytes)| {
            (
                name.to_owned(),
                format!("{name} {}", human::bytes(bytes as u64)),
            )
        });
    let shapes = html! {
        path.largest d=(plot.columns(&most)) {}
        path.smallest d=(plot.columns(&least)) {}
        path.mean d={ "M0 " (plot.y(mean)) "H" (plot.x(plot.across.end)) } {}
    };
    html! {
        h2 { "Sizes of the result's files" }
        (legend(keys))
        (plot.draw("The size of each file of the result, in key order", shapes, html! {}))
        p.note {
            "Each file holds one range of keys, in key order from left to right. "
            (format!("The largest is {:.2} times the mean.", largest / mean.max(1.0)))
        }
    }
}
