//! Made-up sessions, for tests.

use skysort_engine::cost::Requests;
use skysort_engine::job::{AttemptEntry, Fate, Limits, Reason, Session};
use skysort_engine::plan::Kind;

/// A link moves one cell in 2 s.
pub const CELL_BYTES: u64 = 2_000_000;

/// An invocation that stored its five cells, which takes 12 s if nothing is in its way.
pub fn attempt(pass: u8, start_s: f32, end_s: f32) -> AttemptEntry {
    AttemptEntry {
        session: None,
        ticket: 0,
        copy: 0,
        billed_s: end_s - start_s,
        estimated: false,
        revision: 0,
        kind: if pass == 0 { Kind::Sort } else { Kind::Merge },
        pass,
        step: pass.into(),
        start_s,
        end_s,
        first_cell: 0,
        per_file: 0,
        cells: 5,
        done: 5,
        done_after_gap: 0,
        series: None,
        reason: Reason::First,
        fate: Fate::Finished,
        requests: Requests {
            get: 95,
            put: 5,
            ..Requests::default()
        },
        throttled: 0,
        memory_bytes: 2 << 30,
        record_bytes: 5 * CELL_BYTES,
        read_bytes: 5 * CELL_BYTES,
        written_bytes: 5 * CELL_BYTES,
        opened_s: 0.0,
        cpu_s: 1.0,
        frozen_s: None,
        silent_s: None,
        owes_reply: false,
        dollars: None,
        error: None,
    }
}

/// A session of up to twenty workers, which ended with the last of its `attempts`.
pub fn session(attempts: Vec<AttemptEntry>) -> Session {
    let ends = attempts.iter().map(|attempt| attempt.end_s.into());
    Session {
        seconds: ends.fold(0.0, f64::max),
        ended: true,
        limits: Some(Limits {
            workers: 20,
            link_bytes_per_s: 1e6,
            reads_per_s: 5500.0,
            writes_per_s: 3500.0,
            on_lambda: true,
            is_small_quota: false,
        }),
        attempts,
        ..Session::default()
    }
}
