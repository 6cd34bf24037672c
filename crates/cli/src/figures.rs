//! The figures that commands end with, as JSON and as text.

use std::fmt;

use indicatif::HumanCount;
use serde::Serialize;
use skysort_core::cost::{Requests, Usage};
use skysort_core::plan::Plan;
use skysort_core::records::Totals;

use crate::human;

/// What a real, planned or simulated sort comes to.
#[derive(Serialize)]
pub struct Figures {
    pub records: u64,
    pub bytes: u64,
    pub passes: usize,
    /// From the command to the manifest.
    pub seconds: f64,
    #[serde(flatten)]
    pub bill: Bill,
}

/// What was used, and its price.
#[derive(Clone, Copy, Serialize)]
pub struct Bill {
    requests: Requests,
    throttled: u64,
    invocations: u64,
    gb_seconds: f64,
    dollars: f64,
    #[serde(skip)]
    on_s3: bool,
}

/// What `gen` and `verify` print with `--json`.
#[derive(Serialize)]
pub struct Sweep {
    pub files: usize,
    pub bytes: u64,
    #[serde(flatten)]
    pub totals: Totals,
    pub seconds: f64,
    #[serde(flatten)]
    pub bill: Bill,
}

impl Bill {
    /// The bill for `usage`. Work on local files is free.
    pub fn new(usage: &Usage, on_s3: bool) -> Self {
        let Usage {
            requests,
            throttled,
            invocations,
            gb_seconds,
        } = *usage;
        Self {
            requests,
            throttled,
            invocations,
            gb_seconds,
            dollars: if on_s3 { usage.dollars() } else { 0.0 },
            on_s3,
        }
    }

    /// The end of a sentence about the work: `, for $15.20`, or nothing if it is free.
    pub fn price_clause(&self) -> String {
        if self.on_s3 {
            format!(", for {}", human::dollars(self.dollars))
        } else {
            String::new()
        }
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.on_s3 {
            return f.write_str("nothing: the files are local");
        }
        let [get, put, list] =
            [self.requests.get, self.requests.put, self.requests.list].map(HumanCount);
        let (dollars, gb_seconds) = (
            human::dollars(self.dollars),
            HumanCount(self.gb_seconds.ceil() as u64),
        );
        write!(
            f,
            "{dollars} at list prices: {gb_seconds} GB-seconds, {get} GET, {put} PUT, {list} LIST"
        )
    }
}

/// Prints `figures` as one line of JSON.
pub fn print_json(figures: &impl Serialize) {
    anstream::println!(
        "{}",
        serde_json::to_string(figures).expect("figures serialize")
    );
}

/// A plan in a few words.
pub fn plan_headline(plan: &Plan) -> String {
    let (passes, workers) = (
        human::count(plan.passes(), "pass"),
        human::count(plan.workers, "worker"),
    );
    format!(
        "{passes} on {workers} of {}",
        human::memory(plan.memory_bytes)
    )
}

/// What each pass of `plan` does to `bytes` of input.
pub fn plan_passes(plan: &Plan, bytes: u64) -> Vec<String> {
    let made = |count: u32, last| {
        let things = human::count(count, if last { "file" } else { "run" });
        format!(
            "{things} of {}",
            human::bytes(bytes / u64::from(count.max(1)))
        )
    };
    let mut runs = plan.runs;
    let mut passes = vec![format!("sort into {}", made(runs, plan.merges.is_empty()))];
    for merge in &plan.merges {
        let fan_in = merge.fan_in.min(runs);
        runs = runs.div_ceil(merge.fan_in.max(1));
        passes.push(match passes.len() == plan.merges.len() {
            true => {
                format!(
                    "merge {} into files of about {}",
                    human::count(fan_in, "run"),
                    human::bytes(merge.cell_bytes)
                )
            }
            false => format!("merge {fan_in} runs at a time into {}", made(runs, false)),
        });
    }
    passes
}

/// The name of a sort's pass, which is numbered from 0.
pub fn pass_name(pass: usize) -> String {
    format!(
        "pass {} {}",
        pass + 1,
        if pass == 0 { "sort" } else { "merge" }
    )
}
