//! The sum of a large job's sessions, which a laptop reads in their place.

use std::time::Duration;

use skysort_core::attempts::AttemptTable;
use skysort_core::cost::Bill;
use skysort_core::formats::session::{Counts, Overall, Session};
use skysort_core::names::{Generation, JobId};

use super::{Result, Sessions};
use crate::commit::read_if_sound;
use crate::driver::lease::{LAPSE, PERIOD};
use crate::store::{Object, Store};

/// A laptop reads the rows and the records of so many invocations in about two seconds.
const FEW_INVOCATIONS: u64 = 2000;
/// A leader adds up at most so many rows a second, which takes a few thousandths of its time.
const ROWS_PER_S: u64 = 10_000;
/// No leader leaves the sum for longer.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub(super) fn name(generation: Generation) -> String {
    format!("{}lease.overall.json", generation.sessions())
}

/// How often the leader of a job with this `bill` stores the sum, if the job is large enough to have one.
pub(in crate::driver) fn period(bill: &Bill) -> Option<Duration> {
    let invocations = bill.usage.invocations;
    let period = Duration::from_secs(invocations / ROWS_PER_S).clamp(2 * PERIOD, LONGEST_PAUSE);
    (invocations > FEW_INVOCATIONS).then_some(period)
}

impl Sessions {
    /// The sum of these sessions and the leader's `own`, which has this `table` and `bill`.
    pub fn add_up(&self, own: &Session, table: &AttemptTable, bill: Bill) -> Overall {
        let sum = self.sum(self.with_rows(table, Some(own)), table);
        let outline = |it: &Session| Session {
            started_at: it.started_at,
            seconds: it.length_s(),
            ended: it.ended,
            committed_s: it.committed_s,
            continues: it.continues,
            progress: it.progress.clone(),
            ..Session::default()
        };
        Overall {
            sessions: sum.sessions.iter().map(outline).collect(),
            bill,
            ..sum
        }
    }

    /// The sum of these sessions, which keep their rows of `table`.
    pub fn in_full(&self, table: &AttemptTable) -> Overall {
        self.sum(self.with_rows(table, None), table)
    }

    fn sum(&self, sessions: Vec<Session>, table: &AttemptTable) -> Overall {
        Overall {
            job: self.job,
            counts: Counts::of(&sessions),
            sessions,
            bill: table.bill(),
            running: table.running(),
            passes: table.full_passes(),
        }
    }
}

/// The sum for `job`, and the silence of its leader if it has one. There is none unless a leader is keeping it current, or
/// nothing has happened since the last one left.
pub(in crate::driver) async fn read(
    store: &Store,
    generation: Generation,
    job: JobId,
) -> Result<Option<(Overall, Option<Duration>)>> {
    let (name, prefix) = (name(generation), generation.sessions());
    let Some(overall) = read_if_sound::<Overall>(store, &name).await? else {
        return Ok(None);
    };
    let listed = store.objects(&prefix).await?;
    let age = |name: &str| listed.iter().find(|it| it.path == name)?.age;
    let Some(own_age) = age(&name).filter(|_| overall.job == job) else {
        return Ok(None);
    };
    if !overall.sessions.last().is_some_and(|it| it.ended) {
        let silence = age(&generation.lease()).filter(|&it| it < LAPSE);
        let is_current = silence.is_some() && own_age <= LONGEST_PAUSE + 2 * PERIOD;
        return Ok(is_current.then_some((overall, silence)));
    }
    // The last session is saved beside it, and the store tells only whole seconds.
    let is_newer = |it: &Object| it.age.is_none_or(|age| age + PERIOD / 2 < own_age);
    let is_final = overall.running == 0 && !listed.iter().any(is_newer);
    Ok(is_final.then_some((overall, None)))
}
