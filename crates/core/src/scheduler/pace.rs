//! How fast workers are, and so which of them are late.
//!
//! A worker is judged against the median of its peers, never against a fixed speed. When everyone is slow, as under
//! throttling, the median moves, nobody is late, and no copies start.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::Ticket;
use super::attempt::{Attempt, Role};
use crate::conduct::BACK_OFF_S;
use crate::cost::Usage;
use crate::platform::Platform;
use crate::step::{Kind, Step};

/// A worker is allowed this share of the time to its first cell on top of the usual time.
const SLACK_SHARE: f64 = 0.35;
/// One that has stored cells keeps the rest unless it is this many times slower than usual. A needless copy holds a
/// slot for the time of two cells.
const TOO_SLOW: f64 = 1.25;
/// If more than this share of workers are late, the cloud is to blame, and a copy would fare no better. The excess,
/// times this many allowances for a first cell, is then added to every limit.
const USUAL_LATE_SHARE: f64 = 0.2;
const STRAIN_PATIENCE: f64 = 30.0;
const RECENT_WORKERS: f64 = 16.0;
/// Hung workers can drag the median along, but no further than this many times the pace of those that finish.
const MOST_DRAG: f64 = 6.0;
/// While no worker has stored anything, the first is given up on after this many times the guess.
const DOUBT: f64 = 24.0;
/// The extra wait before a worker is taken to have vanished, once speeds are known, and before.
const VANISHED_GRACE_S: (f64, f64) = (5.0, 60.0);
/// With more than this share of requests refused, a worker is late because it was unlucky with its back-offs, and a
/// copy would only draw again and add to the load. Limits are then longer by several of the longest back-off.
const THROTTLED_SHARE: f64 = 0.3;
const THROTTLED_SLACK_S: f64 = 4.0 * BACK_OFF_S.1;
const RECENT_REPORTS: f64 = 6.0;
const QUIET_OPENS: u32 = 8;

/// Workers with the same kind of work in the same pass. Speeds are in seconds a byte.
#[derive(Debug)]
struct Peers {
    /// What is known of each one's speed. An audit shows only that it has stored some cells and not the next.
    recent: VecDeque<(Ticket, RangeInclusive<f64>)>,
    /// A moving average of those that finished, or until one has, the guess.
    anchor: f64,
    has_finishers: bool,
    /// The median speed, if each is as near to the anchor as it can be.
    usual: f64,
}

#[derive(Debug)]
pub(super) struct Pace {
    platform: Platform,
    /// How many speeds a median is taken from. Up to half as many copies start before it sees a general slowdown.
    memory: usize,
    /// By pass and kind.
    peers: Vec<Option<Peers>>,
    /// The speed of the latest bulk work of any kind: the guess for a kind that has not been seen yet.
    guess: f64,
    /// Until a cell has been seen stored, the guess is only the platform's, and this is how far it is doubted.
    doubt: Option<f64>,
    /// The share of recent workers that were late.
    late_share: f64,
    /// The share of recent workers' requests that the store refused.
    refused_share: f64,
}

impl Pace {
    pub fn new(platform: &Platform, workers: u32) -> Self {
        let (memory, guess) = (
            (workers as usize / 8).max(15),
            1.0 / platform.link_bytes_per_s,
        );
        Self {
            platform: *platform,
            memory,
            peers: Vec::new(),
            guess,
            doubt: Some(DOUBT),
            late_share: 0.0,
            refused_share: 0.0,
        }
    }

    /// Takes in the requests that a worker of `step` reported. One that opens many streams at once can be refused by its
    /// own burst, which says nothing of what the next worker will meet.
    pub fn handle_usage(&mut self, step: &Step, usage: &Usage) {
        if step.opens > QUIET_OPENS {
            return;
        }
        let share =
            usage.throttled as f64 / (usage.throttled + usage.requests.total()).max(1) as f64;
        self.refused_share += (share - self.refused_share) / RECENT_REPORTS;
    }

    /// Whether the store is refusing a good part of the workers' requests.
    pub fn is_throttled(&self) -> bool {
        self.refused_share > THROTTLED_SHARE
    }

    /// Whether any speed has been measured.
    pub fn is_known(&self) -> bool {
        self.doubt.is_none()
    }

    /// Whether so many workers are late that the cloud is to blame.
    pub fn is_strained(&self) -> bool {
        self.late_share > USUAL_LATE_SHARE
    }

    /// The time for one more cell of `step`.
    pub fn cell_s(&self, step: &Step) -> f64 {
        self.usual_speed(step) * step.cell_bytes.max(1) as f64
    }

    /// The age at which a usual worker has stored `cells` cells of `step`.
    pub fn expected_s(&self, step: &Step, cells: u32) -> f64 {
        self.lead_s(step) + self.usual_speed(step) * work_bytes(step, cells)
    }

    /// Whether to look at how far `attempt` has come: when it should have stored a cell, and when it should have ended.
    pub fn is_audit_due(&self, step: &Step, attempt: &Attempt, now_s: f64) -> bool {
        let age_s = now_s - attempt.started_s;
        if attempt.role == Role::Straggler {
            // While its cells wait for a slot it stores more of them, and a copy that starts behind it only yields.
            let period_s = 2.0 * self.cell_s(step) + 0.25 + age_s / 20.0;
            return attempt
                .audit
                .is_some_and(|audit| audit.is_answered && age_s > audit.age_s + period_s);
        }
        let (cells, growth) = if attempt.is_under_way {
            (attempt.cells(), 1.05)
        } else {
            (next(step, attempt, 0), 1.2)
        };
        let is_rested = attempt
            .audit
            .is_none_or(|audit| audit.is_answered && age_s > audit.age_s * growth + 0.25);
        is_rested && age_s > self.limit_s(step, attempt, cells)
    }

    /// Takes in that `attempt` had stored `done` cells at its audit, and returns whether it is a straggler. A copy
    /// does less harm the smaller the `busy_share` of the slots is.
    pub fn handle_audit(
        &mut self,
        ticket: Ticket,
        step: &Step,
        attempt: &mut Attempt,
        done: u32,
        busy_share: f64,
    ) -> bool {
        let age_s = attempt.audit.map_or(0.0, |audit| audit.age_s);
        let next = next(step, attempt, done);
        let fastest = self.speed(step, next, age_s);
        let slowest = if done > 0 {
            self.speed(step, done, age_s)
        } else {
            f64::INFINITY
        };
        if done > 0 {
            let fits = (fastest..=slowest).contains(&self.guess);
            self.confirm(
                step,
                if fits {
                    self.guess
                } else {
                    (fastest * slowest).sqrt()
                },
            );
        }
        if let Some(doubt) = &mut self.doubt {
            // Each worker that is given up on blindly doubles the wait for the next, so few are.
            let gives_up = fastest > *doubt * self.guess;
            *doubt *= if gives_up { 2.0 } else { 1.0 };
            return gives_up || age_s > self.platform.timeout_s;
        }
        self.sample(ticket, step, fastest..=slowest);
        let limit_s = self.limit_s(step, attempt, next) * if next > 1 { TOO_SLOW } else { 1.0 };
        // The slow are audited again and again, and must not pass for a crowd.
        if !attempt.was_late {
            attempt.was_late = age_s > limit_s;
            self.note_timing(!attempt.was_late);
        }
        let strain = STRAIN_PATIENCE * (self.late_share - USUAL_LATE_SHARE).max(0.0) * busy_share;
        age_s
            > self
                .platform
                .timeout_s
                .min(limit_s + strain * self.limit_s(step, attempt, 1))
    }

    /// Whether a straggler that has stored `cells` more cells in `seconds` is back at the usual pace.
    pub fn has_recovered(&self, step: &Step, cells: u32, seconds: f64) -> bool {
        cells > 1 && seconds < TOO_SLOW * f64::from(cells + 1) * self.cell_s(step)
    }

    /// Whether `attempt` has taken so much longer than even a slow worker that it has probably vanished.
    pub fn has_vanished(&self, step: &Step, attempt: &Attempt, now_s: f64) -> bool {
        let grace_s = if self.is_known() {
            VANISHED_GRACE_S.0
        } else {
            VANISHED_GRACE_S.1
        };
        let longest_s =
            (MOST_DRAG * self.expected_s(step, attempt.cells()) + grace_s) * self.platform.leniency;
        now_s - attempt.started_s > longest_s.min(self.platform.timeout_s + 1.0)
    }

    /// Takes in that `attempt` did all its cells in `age_s`.
    pub fn handle_finished(&mut self, ticket: Ticket, step: &Step, attempt: &Attempt, age_s: f64) {
        let speed = self.speed(step, attempt.cells(), age_s);
        self.confirm(step, speed);
        if !attempt.was_late {
            self.note_timing(true);
        }
        let peers = self.peers_of(step);
        let weight = if std::mem::replace(&mut peers.has_finishers, true) {
            0.1
        } else {
            1.0
        };
        // A slow worker that finishes says little about the others.
        peers.anchor += weight * (speed.min(TOO_SLOW * peers.usual) - peers.anchor);
        self.sample(ticket, step, speed..=speed);
    }

    /// The age past which a worker that has not stored `cells` cells is late. It doubles a few times for cells that
    /// others have been late with, so that work which is slow for everyone is seldom copied.
    fn limit_s(&self, step: &Step, attempt: &Attempt, cells: u32) -> f64 {
        // Reads that the store refuses are tried again after a back-off, so a queue costs more than its length.
        let queue_s = 2.0 * attempt.load.debt_s
            + if self.is_throttled() {
                THROTTLED_SLACK_S
            } else {
                0.0
            };
        let slack_s = SLACK_SHARE * self.expected_s(step, 1) + self.lead_s(step).max(0.5) + queue_s;
        let retries = 2_f64.powi(attempt.tries.saturating_sub(3).min(6) as i32);
        let limit_s =
            (1.02 * self.expected_s(step, cells) + slack_s) * self.platform.leniency * retries;
        limit_s.min(self.platform.timeout_s)
    }

    /// The time that an invocation spends on anything but bytes.
    fn lead_s(&self, step: &Step) -> f64 {
        self.platform.invoke_s + self.platform.latency_s * (4.0 + f64::from(step.opens) / 32.0)
    }

    /// The speed of a worker that has just stored `cells` cells at `age_s`.
    fn speed(&self, step: &Step, cells: u32, age_s: f64) -> f64 {
        (age_s - self.lead_s(step)).max(age_s / 4.0).max(1e-6) / work_bytes(step, cells)
    }

    fn usual_speed(&self, step: &Step) -> f64 {
        self.peers
            .get(class(step))
            .and_then(Option::as_ref)
            .map_or(self.guess, |peers| peers.usual)
    }

    fn note_timing(&mut self, is_on_time: bool) {
        self.late_share += (f64::from(u8::from(!is_on_time)) - self.late_share) / RECENT_WORKERS;
    }

    /// Replaces the platform's guess with the first `speed` that is measured.
    fn confirm(&mut self, step: &Step, speed: f64) {
        if step.kind.is_bulk() && self.doubt.take().is_some() {
            self.guess = speed;
        }
    }

    /// The peers of `step`. The guess counts as the first two, so that a lone straggler is not its own median.
    fn peers_of(&mut self, step: &Step) -> &mut Peers {
        let guess = self.guess;
        let recent = || vec![(Ticket(0), guess..=guess); 2].into();
        let first = || Peers {
            recent: recent(),
            anchor: guess,
            has_finishers: false,
            usual: guess,
        };
        self.peers
            .resize_with(self.peers.len().max(class(step) + 1), || None);
        self.peers[class(step)].get_or_insert_with(first)
    }

    fn sample(&mut self, ticket: Ticket, step: &Step, speed: RangeInclusive<f64>) {
        let memory = self.memory;
        let peers = self.peers_of(step);
        peers.recent.retain(|(other, _)| *other != ticket);
        peers.recent.push_front((ticket, speed));
        peers.recent.truncate(memory);
        let mut speeds: Vec<_> = peers
            .recent
            .iter()
            .map(|(_, speed)| peers.anchor.clamp(*speed.start(), *speed.end()))
            .collect();
        let middle = (speeds.len() - 1) / 2;
        let most = if peers.has_finishers {
            MOST_DRAG * peers.anchor
        } else {
            f64::INFINITY
        };
        peers.usual = speeds
            .select_nth_unstable_by(middle, f64::total_cmp)
            .1
            .min(most);
        if step.kind.is_bulk() {
            self.guess = self.usual_speed(step);
        }
    }
}

fn class(step: &Step) -> usize {
    usize::from(step.pass) * (Kind::Scan as usize + 1) + step.kind as usize
}

/// How many cells `attempt` will have done when it next shows progress. Work that stores nothing shows none.
fn next(step: &Step, attempt: &Attempt, done: u32) -> u32 {
    if step.series.is_some() {
        done + 1
    } else {
        attempt.cells()
    }
}

/// The bytes that pass before `cells` cells are stored. A cell is uploaded only after it has been downloaded.
fn work_bytes(step: &Step, cells: u32) -> f64 {
    (step.overread_bytes as f64 + (f64::from(cells) + 1.0) * step.cell_bytes as f64).max(1.0)
}
