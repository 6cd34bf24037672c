//! What a worker says of itself: in its reply, and in the record that it keeps in the store while
//! it runs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::commit::{Inspection, Receipt, Tallied};
use crate::cost::Usage;
use crate::facts::SplitFacts;
use crate::formats::session::Launch;
use crate::names::Series;
use crate::records::Summary;
use crate::task::Stop;
use crate::tuning::VANISHED;

/// How many notices of workers are shown. A report has at most one more, to show that there are more.
pub const MAX_NOTICES: usize = 10;

/// Why a store leaves requests unanswered, as their second tries have shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Silence {
    /// They wait in a queue, which a second try only lengthens.
    Queue,
    /// Many stall at random, and a second try passes them.
    Stalls,
}

/// The state of one invocation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// What the driver said of it, if it keeps a record.
    pub launch: Option<Launch>,
    /// How far it has come.
    pub phase: Phase,
    /// When it began, in Unix seconds by its own clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began_s: Option<f64>,
    /// How long it had run when this was written.
    pub elapsed: Duration,
    /// How long it took to open its sources, once it has.
    pub opened_after: Option<Duration>,
    /// For how long some request of its was waiting because the store had failed or refused it.
    pub held_up: Duration,
    /// The part of that which came before its sources were open.
    pub held_up_opening: Duration,
    /// For how long it had requests that kept failing, if that has passed.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub troubled: Duration,
    /// The error of a request that keeps failing, and that it is still retrying.
    pub trouble: Option<String>,
    /// Whether it waits for a part of the store that has left a second request unanswered too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_jammed: bool,
    /// What it has lately found the store's silences to be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub silence: Option<Silence>,
    /// The size of the records that it has taken in. This moves between cells too.
    pub record_bytes: u64,
    /// What it has downloaded.
    pub read_bytes: u64,
    /// What it has uploaded.
    pub written_bytes: u64,
    /// The processor time that it has used.
    pub cpu: Duration,
    /// The cells that are now stored, or scanned.
    pub done: Vec<u32>,
    /// How many more it has sent into the uploads of their files. They are done only once those are complete.
    #[serde(default, skip_serializing_if = "crate::group::is_zero")]
    pub streamed: u64,
    /// How many uploads are under way. Its requests include them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uploading: Option<u64>,
    /// The summary of each cell that is done, if they are generated or scanned.
    pub summaries: Vec<Summary>,
    /// The receipt of each cell of the result whose files it has read back whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<(u32, Receipt)>,
    /// The cells whose receipts only its record has. Their parts are first editions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recorded: Vec<Range<u32>>,
    /// What it found in each split of the input whose object it stored, by cell.
    pub splits: Vec<(u32, SplitFacts)>,
    /// What the user should know of the input that it has read.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub notices: BTreeSet<String>,
    /// From a listing of the input: what it found.
    pub finding: Option<crate::input::Finding>,
    /// From a step of the commit: what came of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tallied: Option<Tallied>,
    /// From an inspection: what it found of each part, by cell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inspected: Vec<(u32, Inspection)>,
    /// From a reading of footers: the files' statistics, in a form that only the engine knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statistics: Option<String>,
    /// Why the worker left cells undone.
    pub stop: Option<Stop>,
    /// From an audit: the cells whose objects could not be read.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost: BTreeSet<(Series, u32)>,
    /// Whether it yielded because its [`Allowance`](crate::allowance::Allowance) ran out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_spent: bool,
    /// How many times slower than planned it went, if it yielded because its processor was the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starved: Option<f32>,
    /// Whether it yielded to another copy of the same invocation, which has the record.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_twin: bool,
    /// Its requests.
    pub usage: Usage,
    /// How many of those that the store refused were writes.
    pub refused_writes: u64,
}

impl Report {
    /// How many cells have crossed its link.
    pub fn sent_cells(&self) -> u32 {
        self.done.len() as u32 + self.streamed as u32
    }

    /// The time that it has lost to a store that was down, which says nothing of its speed. A busy
    /// store's refusals are different, since they are part of how fast the work goes.
    pub fn outage(&self) -> Duration {
        match self.usage.throttled {
            0 => self.troubled,
            _ => Duration::ZERO,
        }
    }

    /// About how long it waited for the store, if it has given up on that.
    pub fn vain_wait(&self) -> Option<Duration> {
        matches!(self.stop, Some(Stop::Wait(_))).then(|| self.held_up.min(VANISHED))
    }

    /// Whether its receipts have many more files than cells. A span is planned for a reply that has one each.
    pub fn has_long_receipts(&self) -> bool {
        const SPARE_FILES: usize = 500;
        let files: usize = self.receipts.iter().map(|(_, it)| it.files.len()).sum();
        files > self.receipts.len() + SPARE_FILES
    }

    /// The cells of the result that it has receipts for, here or in its record.
    pub fn checked_parts(&self) -> impl Iterator<Item = u32> {
        let here = self.receipts.iter().map(|(cell, _)| *cell);
        here.chain(self.recorded.iter().cloned().flatten())
    }

    /// Leaves its receipts to the record that has them, but for those that name later editions.
    pub fn slim(&mut self) {
        let is_first = |(_, receipt): &mut (u32, Receipt)| receipt.later_edition().is_none();
        let mut cells =
            Vec::from_iter(self.receipts.extract_if(.., is_first).map(|(cell, _)| cell));
        cells.sort_unstable();
        let stretches = cells.chunk_by(|a, b| a + 1 == *b);
        self.recorded = Vec::from_iter(stretches.map(|it| it[0]..it[0] + it.len() as u32));
    }

    /// The cells that it was given, if it has ended with all of them done.
    pub fn finished_span(&self) -> Option<Range<u32>> {
        let (first, last) = (self.done.iter().min()?, self.done.iter().max()?);
        (self.phase == Phase::Ended && self.stop.is_none()).then_some(*first..last + 1)
    }
}

/// The stages in the life of an invocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It is waiting for the first bytes of its sources.
    Opening,
    /// Records are flowing.
    Working,
    /// It has stopped, and this is its last word.
    #[default]
    Ended,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::CheckedFile;

    #[test]
    fn a_slim_report_vouches_for_the_same_cells_and_names_later_editions() {
        let receipt = |(cell, edition): (u32, &str)| {
            let file = CheckedFile {
                at_s: None,
                name: format!("part-0123456789ab-{cell:08}{edition}.dat"),
                summary: Summary::default(),
                etag: "etag".to_owned(),
            };
            (cell, Receipt::from(file))
        };
        let mut report = Report {
            receipts: [(4, ""), (3, ""), (5, "-1"), (6, ""), (8, "")]
                .map(receipt)
                .into(),
            ..Report::default()
        };
        report.slim();
        assert_eq!(report.recorded, [3..5, 6..7, 8..9]);
        assert_eq!(report.receipts, [receipt((5, "-1"))]);
    }
}
