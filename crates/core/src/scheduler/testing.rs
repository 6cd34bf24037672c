//! What the scheduler's unit tests share.

use std::ops::Range;
use std::time::Duration;

use super::Tuning;
use crate::attempts::tests::launch;
use crate::attempts::{Attempt, Role};
use crate::formats::session::Launch;
use crate::names::Series;
use crate::platform::Platform;
use crate::report::{Phase, Report};
use crate::step::{Kind, Span, Step};

/// What the link of [`platform`] moves in a second.
pub const CELL_BYTES: u64 = 75 << 20;
pub const TUNING: Tuning = Tuning::DEFAULT;

pub fn platform() -> Platform {
    Platform::lambda(1000, 2 << 30, 900.0)
}

/// A merge of 100 sources.
pub fn merge(cells: u32) -> Step {
    Step {
        series: Some(Series::Parts),
        opens: 100,
        ..Step::new(Kind::Merge, cells, CELL_BYTES)
    }
}

/// The record of a worker that opened its sources at once, and has read on for `seconds`.
pub fn working(cells_read: f64, seconds: f64) -> Report {
    Report {
        phase: Phase::Working,
        elapsed: Duration::from_secs_f64(seconds),
        opened_after: Some(Duration::ZERO),
        record_bytes: (cells_read * CELL_BYTES as f64) as u64,
        done: (0..(cells_read as u32).saturating_sub(1)).collect(),
        ..Report::default()
    }
}

pub fn attempt(cells: Range<u32>) -> Attempt {
    let launch = Launch {
        lease_s: 1.0,
        ..launch(0, cells.len() as u32)
    };
    Attempt {
        span: Span { step: 0, cells },
        role: Role::Owner { has_backup: false },
        report: working(0.0, 0.0),
        ..Attempt::new(launch, Duration::ZERO)
    }
}
