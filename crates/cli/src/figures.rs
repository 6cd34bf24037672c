//! The figures that commands end with, as JSON and as text.

use std::fmt;

use indicatif::HumanCount;
use serde::Serialize;
use skysort_engine::cost::{self, Usage};
use skysort_engine::plan::{Codec, Encoding, PassProgress, Plan};
use skysort_engine::result::{Form, Key, Table, Totals, key};
use skysort_engine::spec::KeyType;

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
    /// Whether some of it was counted by nobody.
    estimated: bool,
    /// The least and the most dollars, if that leaves them in doubt.
    dollars_range: Option<[f64; 2]>,
    #[serde(skip)]
    items: cost::Bill,
    #[serde(skip)]
    on_s3: bool,
}

/// What `gen` and `verify` print with `--json`.
#[derive(Serialize)]
pub struct DataFigures {
    pub files: usize,
    pub bytes: u64,
    #[serde(flatten)]
    pub totals: Totals,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Totals>,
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
            estimated: items.is_estimate,
            dollars_range: items.range(),
            items: *items,
            on_s3,
        }
    }

    /// What follows the price, if it is only an estimate.
    pub fn caveat(&self) -> &'static str {
        if self.estimated { " (estimated)" } else { "" }
    }

    /// The end of a sentence about the work: `, for $15.20`, or nothing if it is free.
    pub fn price_clause(&self) -> String {
        if self.on_s3 {
            format!(", for {}{}", human::dollars(self.dollars), self.caveat())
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
        let price = human::dollars(self.dollars);
        write!(f, "{price}{} at list prices: ", self.caveat())?;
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
            write!(f, ", and {fee} to retrieve files from their storage class")?;
        }
        if let Some([least, most]) = self.dollars_range.map(|it| it.map(human::dollars))
            && least != most
        {
            write!(f, "; it may be {least} to {most}")?;
        }
        Ok(())
    }
}

/// Prints `figures` as one line of JSON.
pub fn print_json(figures: &impl Serialize) {
    println!(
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
        "{} on {} of {}{}",
        human::count(
            plan.passes() - plan.idle_passes() + usize::from(plan.joins_later()),
            "pass"
        ),
        human::count(plan.workers, "worker"),
        if has_one_size(plan) { "" } else { "up to " },
        human::memory(plan.most_memory_bytes())
    )
}

/// What `plan` does with each result among its INPUTs.
pub fn earlier_results(plan: &Plan) -> impl Iterator<Item = String> {
    let merged = (plan.ready.runs.iter())
        .map(|run| format!("{} is in order, and is merged as it is", run.folder));
    let others = plan.ready.others.iter();
    merged.chain(others.map(|(folder, why)| format!("{folder} is sorted again: {why}")))
}

/// What each pass of `plan` does to `input_bytes` of records in `form`.
pub fn input_passes(plan: &Plan, input_bytes: u64, form: &Form) -> Vec<String> {
    let mut plan = plan.clone();
    // A plan counts rows, and the result's files are smaller.
    if let (Form::Rows { rows, table }, Some(last)) = (form, plan.merges.last_mut()) {
        let shrink = |bytes| (bytes as f64 / Encoding::of_result(table, *rows).ratio) as u64;
        (last.cell_bytes, last.file_bytes) = (shrink(last.cell_bytes), last.file_bytes.map(shrink));
    }
    let mut passes = plan_passes(&plan, form.layout().decoded_bytes(input_bytes));
    let compression = form.compression();
    if let Some(last) = passes
        .get_mut(plan.merges.len())
        .filter(|_| !compression.is_none())
    {
        *last += &format!(", and shrink those with {compression}");
    }
    passes
}

/// What each pass of `plan` does to `bytes` of records.
pub fn plan_passes(plan: &Plan, bytes: u64) -> Vec<String> {
    let made = |count: u32, noun| {
        let each = human::bytes(bytes.saturating_sub(plan.ready.bytes()) / u64::from(count.max(1)));
        format!("{} of {each}", human::count(count, noun))
    };
    let mut runs = plan.runs;
    let noun = if plan.merges.is_empty() {
        "file"
    } else {
        "run"
    };
    let mut passes = vec![match runs {
        0 => "sort nothing".to_owned(),
        _ => format!("sort into {}", made(runs, noun)),
    }];
    for merge in &plan.merges {
        let mut sources = human::count(merge.fan_in.min(runs), "run");
        if let ready @ 1.. = plan.ready.runs.len()
            && passes.len() == plan.merges.len()
        {
            let ready = human::count(ready, "earlier result");
            sources = if runs == 0 {
                ready
            } else {
                format!("{sources} and {ready}")
            };
        }
        runs = runs.div_ceil(merge.fan_in.max(1));
        passes.push(match passes.len() == plan.merges.len() {
            true if let Some(file_bytes) = merge.file_bytes.filter(|_| merge.joins_at_once) => {
                format!(
                    "merge {sources} into files of about {}, in pieces of {}",
                    human::bytes(file_bytes),
                    human::bytes(merge.cell_bytes)
                )
            }
            true => format!(
                "merge {sources} into {} of about {}",
                if plan.joins() { "pieces" } else { "files" },
                human::bytes(merge.cell_bytes)
            ),
            false => format!("merge {sources} at a time into {}", made(runs, "run")),
        });
    }
    for (number, words) in passes.iter_mut().enumerate() {
        // A merge says how its sources are stored, and the pass before it writes them.
        *words += match plan.merges.get(number).map(|merge| merge.blocks.codec) {
            Some(Codec::Lz4) => ", with LZ4 if it pays",
            Some(Codec::Zstd) => ", with zstd if it pays",
            Some(Codec::Packed) => ", as packed records",
            Some(Codec::None) | None => "",
        };
        if !has_one_size(plan) && number >= plan.idle_passes() {
            *words += &format!(", on workers of {}", human::memory(plan.memory_of(number)));
        }
    }
    let joined = (plan.merges.last()).and_then(|it| it.file_bytes.filter(|_| !it.joins_at_once));
    passes.extend(joined.map(|it| format!("join those into files of about {}", human::bytes(it))));
    passes
}

fn has_one_size(plan: &Plan) -> bool {
    (0..plan.passes()).all(|pass| plan.memory_of(pass) == plan.memory_bytes)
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

/// The first few of the files that are not input, and why.
pub fn skipped(paths: &[String]) -> String {
    const NAMED: usize = 5;
    let mut names = paths[..paths.len().min(NAMED)].join(", ");
    if paths.len() > NAMED {
        names += " and others";
    }
    names + " (a name starts with _ or .)"
}

/// How the input is read and some of its `keys`, as lines with a label each.
pub fn reading(form: &Form, keys: &[Vec<u8>]) -> Vec<(&'static str, String)> {
    let table = form.table();
    let mut lines = vec![match table {
        Some(table) => ("Table", human::printable(&table.to_string())),
        None => ("Layout", form.layout().to_string()),
    }];
    for note in table.iter().flat_map(|table| &table.notes) {
        lines.push(("Note", human::printable(note)));
    }
    if !keys.is_empty() {
        lines.push((
            "Keys",
            table.map_or_else(|| self::keys(keys), |table| table_keys(table, keys)),
        ));
    }
    lines
}

/// The values in some keys of `table`.
fn table_keys(table: &Table, keys: &[Vec<u8>]) -> String {
    const SHOWN_CHARS: usize = 48;
    let show_value = |(column, value): (&Key, Option<String>)| match value {
        None => "null".to_owned(),
        Some(text) if column.key_type == KeyType::Text => {
            let start: String = text.chars().take(SHOWN_CHARS).collect();
            let rest = if start.len() < text.len() { "…" } else { "" };
            format!("\"{}{rest}\"", start.escape_debug())
        }
        Some(value) => value,
    };
    let show = |encoded: &Vec<u8>| {
        let values = table.keys.iter().zip(key::decode(&table.keys, encoded));
        let values = values.filter(|(key, _)| table.shows(&key.name));
        format!("({})", Vec::from_iter(values.map(show_value)).join(", "))
    };
    keys.iter().map(show).collect::<Vec<_>>().join(", ") + ", …"
}

/// Some keys: as text if that is what they all are, and otherwise in hexadecimal.
fn keys(keys: &[Vec<u8>]) -> String {
    const SHOWN_BYTES: usize = 24;
    let is_text = |byte: &u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
    let all_text = keys.iter().flatten().all(is_text);
    let show = |key: &Vec<u8>| {
        let start = &key[..key.len().min(SHOWN_BYTES)];
        let rest = if start.len() < key.len() { "…" } else { "" };
        match all_text {
            true => format!("\"{}{rest}\"", start.escape_ascii()),
            false => format!("0x{}{rest}", hex::encode(start)),
        }
    };
    keys.iter().map(show).collect::<Vec<_>>().join(", ") + ", …"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_show_a_line_ending_that_is_out_of_place_and_cannot_command_the_terminal() {
        assert_eq!(
            keys(&[b"ab\r\n".into(), b"c d".into()]),
            r#""ab\r\n", "c d", …"#
        );
        assert_eq!(
            keys(&[b"\x1b[2J".into(), b"ab".into()]),
            "0x1b5b324a, 0x6162, …"
        );
    }
}
