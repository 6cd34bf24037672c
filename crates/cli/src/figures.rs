//! The figures that commands end with, as JSON and as text.

use std::fmt;

use indicatif::HumanCount;
use serde::Serialize;
use skysort_core::cost::{self, Usage};
use skysort_core::plan::Plan;
use skysort_core::records::{Layout, Totals};
use skysort_core::scheduler::PassProgress;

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
    #[serde(flatten)]
    usage: Usage,
    dollars: f64,
    #[serde(skip)]
    items: cost::Bill,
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
    /// The figures of a bill. Work on local files is free, and no price is shown for it.
    pub fn new(items: &cost::Bill, on_s3: bool) -> Self {
        Self {
            usage: items.usage,
            dollars: items.dollars(),
            items: *items,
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
        write!(f, "{} at list prices: ", human::dollars(self.dollars))?;
        if self.items.compute_dollars > 0.0 {
            write!(
                f,
                "{} GB-seconds, ",
                HumanCount(self.usage.gb_seconds.ceil() as u64)
            )?;
        }
        let requests = self.usage.requests;
        let [get, put, list] = [requests.get, requests.put, requests.list].map(HumanCount);
        write!(f, "{get} GET, {put} PUT, {list} LIST")?;
        if self.items.retrieval_dollars > 0.0 {
            let fee = human::dollars(self.items.retrieval_dollars);
            write!(
                f,
                ", and {fee} to retrieve the input from its storage class"
            )?;
        }
        Ok(())
    }
}

/// Prints `figures` as one line of JSON.
pub fn print_json(figures: &impl Serialize) {
    anstream::println!(
        "{}",
        serde_json::to_string(figures).expect("figures serialize")
    );
}

/// An amount of data: `10,000 records (1 MB)`.
pub fn data(records: u64, bytes: u64) -> String {
    format!(
        "{} ({})",
        human::count(records, "record"),
        human::bytes(bytes)
    )
}

/// A plan in a few words.
pub fn plan_headline(plan: &Plan) -> String {
    format!(
        "{} on {} of {}",
        human::count(plan.passes(), "pass"),
        human::count(plan.workers, "worker"),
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

/// How much of a pass is done, from 0 to 1.
pub fn share_done(pass: &PassProgress) -> f64 {
    match pass.done_bytes < pass.total_bytes {
        true => pass.done_bytes as f64 / pass.total_bytes as f64,
        false => 1.0,
    }
}

/// A layout in words.
pub fn layout(layout: &Layout) -> String {
    format!(
        "records of {}, with a key of {} at offset {}",
        human::count(layout.record_size(), "byte"),
        human::count(layout.key_size(), "byte"),
        layout.key_offset()
    )
}

/// The first few of the files that are not input, and why.
pub fn skipped(paths: &[String]) -> String {
    const NAMED: usize = 5;
    let mut names = paths[..paths.len().min(NAMED)].join(", ");
    if paths.len() > NAMED {
        names += &format!(" and {} more", HumanCount((paths.len() - NAMED) as u64));
    }
    names + ", for a name that starts with _ or ."
}
