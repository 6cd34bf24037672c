//! The input: which files it is, how it is divided into splits, and how it is checked.
//!
//! - An [`Inventory`] decides what becomes of each file under an INPUT, a [`Roster`] joins several,
//!   and [`Foreign`] recognises other formats. A [`Survey`] is the outcome, unless there is a
//!   [`Refusal`].
//! - A large input is surveyed in [`Stretch`]es, and judged by the [`Testimony`] of each.
//! - [`Files`] is what a job pins: the files themselves if they are few, and otherwise a
//!   [`StoredList`], or one for each stretch.
//! - [`Input`] is what the planner sees. It divides into [`Splits`], and a task names some by a
//!   [`Selection`].
//! - An earlier result in the job's order is a [`ReadyRun`], which is merged and not sorted.
//! - A worker reads [`Piece`]s of files, and checks them by [`crc`]. What it cannot check alone is
//!   its [`Evidence`].

mod contour;
pub mod crc;
mod databricks;
mod evidence;
mod file;
mod filter;
mod foreign;
mod glob;
mod inventory;
mod key_range;
mod list;
mod listing_audit;
mod markers;
mod pinned;
mod proof;
mod reading;
mod ready;
mod refusal;
mod results;
mod roster;
mod sequence;
mod signature;
mod splits;
mod stretch;
mod survey;
mod table_log;
pub mod taken;
mod testimony;
pub mod unseen;
mod waivers;
mod width;
mod witnesses;
mod writers;

use std::iter::Sum;

pub use contour::Contour;
pub use databricks::{COMMITTED, Changes, STARTED, Transaction, Transactions};
pub use evidence::{Evidence, Verdict};
pub use file::{CrcKind, InputFile, Obstacle, Piece, StorageClass, is_hidden};
pub use filter::{Filter, Matcher, PatternUse};
pub use foreign::{Foreign, HEAD_BYTES};
pub use glob::Glob;
pub use inventory::{Inventory, Skipped, Traces, check_readable, listed_parts};
pub use key_range::KeyRange;
pub use list::{Excerpt, StoredList, decode_files, encode_files, is_list};
pub use listing_audit::ListingAudit;
pub use markers::{is_named_as_file, marker_witnesses, possible_marker};
pub use pinned::{Files, Window, difference};
pub use proof::{Proof, Prover};
pub use reading::Findings;
pub use ready::{FoundResult, FoundResults, Mark, Ready, ReadyRun, Unready};
pub use refusal::Refusal;
pub use results::{Results, is_part, job_of, job_of_part};
pub use roster::{Roster, Share, StoredRoster};
pub use sequence::MAX_TASK_WEIGHT;
use serde::{Deserialize, Serialize};
pub use splits::{Input, Lanes, Selection, Splits};
pub use stretch::{Stretch, StretchTask};
pub use survey::{Finding, Sample, Sampled, Survey, SurveyTask};
pub use table_log::{
    HUDI_PARTITION, LOG_FOLDERS, OWN_LOG_FOLDERS, TableLogs, check_hive_neighbours,
    check_hive_targets, is_log_folder, may_be_hudis, sure_hive_folder,
};
pub use testimony::{Doubts, Portion, Testimony};
pub use waivers::Waivers;
pub use width::shown_record_size;
pub use witnesses::witnesses;
pub use writers::{
    UNLOAD_HEAD_BYTES, hidden_input, is_bookkeeping, is_unload_manifest, may_be_unload_manifest,
};

use crate::records::Totals;

/// What workers read of the input. It travels from the runs to the last merge, and is what the
/// result must match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// The records' count and checksum.
    pub totals: Totals,
    /// What is left of the check of files against the store's own CRCs. A file that is shared by
    /// several runs cannot be checked by any one of them, but over the whole input their residues
    /// must cancel to zero.
    pub residue: u64,
}

impl Sum for Intake {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            totals: [sum.totals, part.totals].into_iter().sum(),
            residue: sum.residue ^ part.residue,
        })
    }
}
