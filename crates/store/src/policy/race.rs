//! The tries of one request that are under way together.
//!
//! One rule serves reads, writes, listings and deletions. When a request has been silent for longer than is
//! harmless, a later try starts beside its first, if [`Hedging`](super::Hedging) allows, and more follow, the
//! sooner the more they have won. The first try is never dropped for silence, since it may have a place in a queue.
//! The tries beside a large completion or copy share its server, so they run for only a part of its time.
//! A large upload gets another only after a whole time limit, unless many requests stall (`journal/uploads-in-vain.md`).

use std::future::poll_fn;
use std::mem::replace;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use skysort_core::pieces::LEAST_PIECE_BYTES;
use tokio::time::{Instant, sleep};

use super::meter::Holdup;
use super::silence::{TICKS, is_crowded};
use super::{Backoff, Doubt, MOST_LESSON, Op, Policy, SILENCES, Upload, timed_out};
use crate::http::Awaited;
use crate::uploads::ABANDONED;
use crate::{Fault, Progress};

/// A read may be silent for this many time limits, while it may only be waiting for its share of the link.
const CROWDED_LIMITS: u32 = 4;
/// A request that has been silent for this long, and for twice what is harmless, is jammed.
const JAM: Duration = Duration::from_secs(1);
/// After a few that pass a stall, the tries beside heavy work run for one part in so many of its time.
const SHARED_PARTS: u32 = 4;
const STALLED: &str = "an upload stalled";

/// What went before a try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum After {
    /// No try, or one that the store has answered.
    Nothing,
    /// A try that is silent, and still under way.
    Silence,
    /// A try that ended with no clear answer, and so may have taken effect.
    Break,
}

struct Try<'a, T> {
    answer: BoxFuture<'a, Result<T, Fault>>,
    started: Instant,
    /// The bytes that it has sent, and how many of them have been seen.
    sent: (Progress, u64),
}

pub(super) struct Race<'a, 'r, T, A> {
    policy: &'r Policy,
    pub op: Op,
    pub upload: Option<&'r Upload<'r>>,
    attempt: A,
    first: Option<Try<'a, T>>,
    /// The newest of the tries beside the first.
    later: Option<Try<'a, T>>,
    /// The connections of both.
    awaited: Awaited,
    /// An answer that has come, and whether it is the later try's.
    answer: Option<(Result<T, Fault>, bool)>,
    after: After,
    /// Whether the first try's silences can be told from the time that it takes.
    is_watched: bool,
    /// Whether a failure has been counted since the first try began.
    is_late: bool,
    /// How many hedges have been made since then.
    hedges: u32,
    /// How many tries of any request had ended by then.
    tries_before: u64,
    /// The most large bodies that have shared the link since then. What the first try lost to them is not made up when they end.
    bodies: usize,
    /// Whether the link was crowded while the newest hedge was awaited, so that luck decides which try is answered first.
    was_crowded: bool,
    /// How long the link has been watched, what had arrived before, and whether it was crowded in the watch before that.
    link: (Duration, u64, bool),
    /// How long the first try has been silent, whatever the later one has done.
    first_silence: Duration,
    /// For how much of that a later try has run beside it, if it is heavy work.
    shared: Duration,
    /// Held while the request is silent for longer than is harmless.
    stall: Option<Holdup<'r>>,
}

impl<'a, 'r, T, A> Race<'a, 'r, T, A>
where
    A: Fn(After, Progress) -> BoxFuture<'a, Result<T, Fault>>,
{
    pub fn new(policy: &'r Policy, op: Op, upload: Option<&'r Upload<'r>>, attempt: A) -> Self {
        Self {
            policy,
            op,
            upload,
            attempt,
            first: None,
            later: None,
            awaited: Awaited::default(),
            answer: None,
            after: After::Nothing,
            is_watched: false,
            is_late: false,
            hedges: 0,
            tries_before: 0,
            bodies: 0,
            was_crowded: false,
            link: (Duration::ZERO, policy.meter.arrived_bytes(), false),
            first_silence: Duration::ZERO,
            shared: Duration::ZERO,
            stall: None,
        }
    }

    /// Makes any try that is due, and waits for an answer or for a silence that counts as a failure. Also returns the time lost.
    pub async fn round(
        &mut self,
        backoff: &Backoff<'_>,
        url: &impl Fn() -> String,
    ) -> (Result<T, Fault>, Duration) {
        if self.answer.is_none() {
            self.start_round(backoff);
        }
        let mut limit = self.limit(backoff);
        let [mut took, mut silence, mut unhedged] = [Duration::ZERO; 3];
        let (mut arrived_bytes, mut deadline) = (self.policy.meter.arrived_bytes(), limit);
        let mut unhedged_since = arrived_bytes;
        loop {
            let mut harmless = self.harmless_silence(limit);
            // Each step wakes the process, and counts as its length even if the process was suspended in it.
            let step = match self.upload {
                _ if !self.is_watched => limit,
                None if took == Duration::ZERO => harmless * 3 / 4,
                _ => harmless.max(unhedged) / 4,
            };
            let step = step.min(limit / TICKS).min(deadline - silence);
            let started = Instant::now();
            tokio::select! {
                biased;
                () = self.answered() => {
                    let more = started.elapsed().min(step);
                    self.first_silence += more;
                    return (self.settle(unhedged, harmless), (took + more).min(limit));
                }
                () = sleep(step) => took += step,
            }
            // Its own body and others may have set out during the step.
            if self.upload.is_some() && self.policy.bodies() > self.bodies {
                self.bodies = self.policy.bodies();
                limit = limit.max(self.limit(backoff));
                (deadline, harmless) = (limit, self.harmless_silence(limit));
            }
            if self.has_moved(step, harmless) {
                (silence, unhedged) = Default::default();
                self.stall = None;
            } else {
                (silence, unhedged) = (silence + step, unhedged + step);
            }
            if self.later.is_some() && self.is_heavy() {
                self.shared += step;
                if !self.can_share(Duration::ZERO) {
                    self.later = None;
                }
            }
            // An answer that trickles in is still a failure of the store, in the end.
            if self.upload.is_none() && took >= limit.max(self.policy.time_limit()) {
                return (Err(self.time_out()), took);
            }
            // A hedge's bytes enter the buffers even if nothing serves them, which does not renew the patience.
            let unserved = self.first_silence.saturating_sub(backoff.waited);
            if self.upload.is_some()
                && self.later.is_some()
                && self.first_silence >= self.policy.patience
                && silence >= limit / 2
                && unserved > silence
            {
                return (Err(self.time_out()), unserved);
            }
            if silence >= deadline {
                // Other reads may since have shown this wait to be usual, or the link to be crowded.
                let bytes = self.policy.meter.arrived_bytes();
                let awaits_share =
                    silence < limit * CROWDED_LIMITS && is_crowded(bytes - arrived_bytes);
                if self.op != Op::Get || silence >= harmless && !awaits_share {
                    let lost = if self.upload.is_some() { silence } else { took };
                    return (Err(self.time_out()), lost);
                }
                (arrived_bytes, deadline) = (bytes, silence + limit);
            }
            let awaits_turn = !self.upload.is_some_and(Upload::is_large) && self.awaits_turn(step);
            if self.is_watched && silence >= harmless {
                self.note_stall(backoff, is_long(silence, harmless) && !awaits_turn, url);
                if silence >= harmless + self.price_of_try() && self.may_hedge(unhedged, harmless) {
                    self.later = Some(self.start(After::Silence));
                    (self.hedges, unhedged) = (self.hedges + 1, Duration::ZERO);
                    let bytes = self.policy.meter.arrived_bytes();
                    self.was_crowded = is_crowded(bytes - replace(&mut unhedged_since, bytes));
                }
            }
        }
    }

    /// Returns once a try has an answer that ends the round.
    pub async fn answered(&mut self) {
        let awaited = self.awaited.clone();
        let poll = poll_fn(|context| {
            for is_later in [false, true] {
                let slot = match is_later {
                    false => &mut self.first,
                    true => &mut self.later,
                };
                if self.answer.is_none()
                    && let Some(it) = slot
                    && let Poll::Ready(answer) = it.answer.as_mut().poll(context)
                {
                    let took = it.started.elapsed();
                    *slot = None;
                    self.policy.learn(self.op, &answer, took);
                    // Either try of a completion may be what has ended its upload, so the other is heard too.
                    let is_ended = matches!(answer, Err(Fault::Missing | Fault::Condition));
                    let awaits_other = match is_later {
                        true => !self.settles(&answer),
                        false => {
                            is_ended && matches!(self.op, Op::Post { .. }) && self.later.is_some()
                        }
                    };
                    if self.is_late || !awaits_other {
                        self.answer = Some((answer, is_later));
                    } else if !is_later {
                        self.first = self.later.take();
                        context.waker().wake_by_ref();
                    }
                }
            }
            match self.answer {
                Some(_) => Poll::Ready(()),
                None => Poll::Pending,
            }
        });
        awaited.watch(poll).await;
    }

    fn start_round(&mut self, backoff: &Backoff<'_>) {
        if self.first.is_none() || !self.may_overlap() {
            let after = replace(&mut self.after, After::Nothing);
            self.is_watched = match self.upload {
                Some(upload) => upload.backend.shows_progress(),
                None => !matches!(self.op, Op::Put | Op::Chore),
            };
            (self.is_late, self.hedges, self.first_silence) = (false, 0, Duration::ZERO);
            (self.bodies, self.was_crowded) = (self.policy.bodies(), false);
            self.shared = Duration::ZERO;
            self.tries_before = self.policy.hedging.tries();
            self.first = Some(self.start(after));
        } else if !self.keeps_its_place(backoff) && self.can_start_beside() {
            self.later = Some(self.start(After::Silence));
        }
    }

    fn start(&self, after: After) -> Try<'a, T> {
        let progress = Progress::default();
        Try {
            answer: (self.attempt)(after, progress.clone()),
            started: Instant::now(),
            sent: (progress, 0),
        }
    }

    /// Takes the answer that has come after a `silence` of the newest try, and learns from who gave it.
    fn settle(&mut self, silence: Duration, harmless: Duration) -> Result<T, Fault> {
        let (answer, is_later) = self.answer.take().expect("a try has been answered");
        self.stall = None;
        if is_later && self.settles(&answer) {
            let took_effect = self.op == Op::Put && answer.is_err();
            // Of two bodies that both wait for their server, either may be stored first.
            let hedging = &self.policy.hedging;
            if self.is_costly() && is_long(silence, harmless) {
                hedging.note_queue();
            } else {
                hedging.repay(self.op, self.hedges);
                if !self.was_crowded {
                    hedging.note_win(took_effect);
                }
            }
        } else if self.settles(&answer) {
            self.learn_silence(harmless);
            let had_rival = self.later.is_some() || !self.shared.is_zero();
            if is_long(self.first_silence, harmless) && had_rival {
                self.policy.hedging.note_queue();
            }
        }
        self.later = None;
        self.is_late = true;
        if let Err(Fault::Transient(_) | Fault::Unanswered(_)) = answer {
            self.after = After::Break;
        }
        answer
    }

    fn time_out(&mut self) -> Fault {
        (self.is_late, self.after) = (true, After::Break);
        match self.upload {
            Some(upload) if upload.is_abandoned() => Fault::Refused(ABANDONED.to_owned()),
            Some(_) if self.is_watched => Fault::Unanswered(STALLED.to_owned()),
            _ => timed_out(),
        }
    }

    /// Whether `answer` is about the object, and so would be the other try's too.
    fn settles(&self, answer: &Result<T, Fault>) -> bool {
        match answer {
            Ok(_) => true,
            Err(Fault::Missing | Fault::Condition | Fault::Range) => {
                !matches!(self.op, Op::Post { .. })
            }
            Err(_) => false,
        }
    }

    /// Whether any try has sent or received bytes in the last `step`. If the first try of an upload has, its
    /// silence was harmless, and a second body would only share its link.
    fn has_moved(&mut self, step: Duration, harmless: Duration) -> bool {
        let has_sent = |it: &mut Option<Try<'a, T>>| {
            it.as_mut().is_some_and(|Try { sent, .. }| {
                let bytes = sent.0.bytes();
                replace(&mut sent.1, bytes) != bytes
            })
        };
        if has_sent(&mut self.first) {
            self.learn_silence(harmless);
            (self.later, self.first_silence) = (None, Duration::ZERO);
            if !self.is_costly() {
                self.hedges = 0;
            }
            return true;
        }
        self.first_silence += step;
        has_sent(&mut self.later) || self.upload.is_none() && self.awaited.has_moved()
    }

    /// Whether an answer may only be waiting for its turn on the link, since that has lately been crowded. Another `step` has passed.
    fn awaits_turn(&mut self, step: Duration) -> bool {
        let (watched, before, _) = self.link;
        self.link.0 += step;
        if watched + step >= JAM {
            let bytes = self.policy.meter.arrived_bytes();
            self.link = (Duration::ZERO, bytes, is_crowded(bytes - before));
        }
        self.link.2
    }

    fn learn_silence(&self, harmless: Duration) {
        let silence = self.first_silence;
        let was_stall = is_long(silence, harmless) && self.policy.hedging.expects_many_stalls();
        if self.upload.is_some() && silence >= harmless && !was_stall {
            let draining = harmless.saturating_sub(self.policy.harmless_silence(Op::Put));
            (self.policy.upload_silence).observe(silence.min(harmless * MOST_LESSON) - draining);
        }
    }

    /// The silence that counts as a failure.
    fn limit(&self, backoff: &Backoff<'_>) -> Duration {
        let limit = backoff.within_patience(self.policy.limit(self.op, backoff.failures));
        match (self.op, self.upload) {
            (_, Some(upload)) if self.is_watched => {
                upload.silence_limit(self.policy, backoff, limit, self.bodies)
            }
            (_, Some(upload)) => limit + upload.longest_time(),
            (Op::Get, _) => backoff.within_doubt(limit, Duration::ZERO),
            (Op::List, _) => {
                backoff.within_doubt(limit, self.policy.harmless_silence(Op::List) * SILENCES)
            }
            _ => limit,
        }
    }

    /// Whether two tries may both take effect, in any order.
    fn may_overlap(&self) -> bool {
        self.is_watched && self.upload.is_none_or(|it| it.may_overlap(self.policy))
    }

    fn harmless_silence(&self, limit: Duration) -> Duration {
        match (self.upload, &self.first) {
            (Some(upload), Some(first)) => {
                let own = (first.sent.0.bytes(), first.started.elapsed());
                upload
                    .harmless_silence(self.policy, own, self.bodies)
                    .min(limit / 2)
            }
            _ => self.policy.harmless_silence(self.op),
        }
    }

    /// Whether further tries would do more harm to a server that is behind than good against a stall. Such a server
    /// must take in each body, even one that is dropped, as far as it has entered the buffers.
    fn is_costly(&self) -> bool {
        self.upload.is_some_and(Upload::is_large) && !self.policy.hedging.expects_many_stalls()
    }

    /// Whether the store works through many bytes for each try, so that two at once take twice as long.
    fn is_heavy(&self) -> bool {
        matches!(self.op, Op::Post { bytes } | Op::Copy { bytes } if bytes >= LEAST_PIECE_BYTES)
    }

    /// Whether later tries may run beside heavy work for so much `longer`. One that passes a stall needs little time.
    fn can_share(&self, longer: Duration) -> bool {
        let first_tries = self.policy.harmless_silence(self.op) * SILENCES;
        self.shared + longer < first_tries + self.first_silence / SHARED_PARTS
    }

    /// Whether a later try that starts now would be left enough time to win.
    fn can_start_beside(&self) -> bool {
        !self.is_heavy() || self.can_share(self.policy.harmless_silence(self.op))
    }

    /// About the time that a further try would take from the link or from the store. It is made only after as
    /// long a wait, so neither a slow store nor a stall costs much over twice the least that it could.
    fn price_of_try(&self) -> Duration {
        let first = self.first.as_ref();
        let price = match (self.upload, first) {
            _ if self.policy.hedging.expects_many_stalls() => Duration::ZERO,
            // A try that is silent in the middle of its body is no slow answer.
            (Some(upload), Some(it)) if it.sent.1 >= upload.payload.bytes() => {
                it.started.elapsed().saturating_sub(self.first_silence)
            }
            _ => self.policy.work_time(self.op),
        };
        price * (self.hedges + 1)
    }

    /// Whether to add a hedge to a request that has had no new try for `unhedged`. If so, it is counted.
    fn may_hedge(&self, unhedged: Duration, harmless: Duration) -> bool {
        let hedging = &self.policy.hedging;
        let hedges = self.hedges.max(self.is_late.into());
        // A hedge that is silent too has met another stall, if requests stall. Otherwise it needs more time.
        let doublings = match self.op {
            // Each opening that loses leaves an upload, which the job's end must abort.
            Op::Post { .. } if hedges > 0 && !hedging.expects_many_stalls() => return false,
            Op::Put if hedges > 0 && self.is_costly() => {
                if unhedged < self.policy.time_limit() {
                    return false;
                }
                0
            }
            _ if hedges == 0 || hedging.expects_stalls() => hedges / 3,
            // A read's time limit is short, and brings its own further tries.
            Op::Get => return false,
            // A worker whose record is late is replaced.
            Op::Put if !hedging.suspects_queue(self.tries_before) => hedges,
            _ => 3 * hedges,
        };
        unhedged >= harmless * (1 << doublings.min(8))
            && self.may_overlap()
            && self.can_start_beside()
            && hedging.try_take(self.op)
    }

    /// Whether a request that has timed out most likely waits in a queue, where another try would only add load.
    fn keeps_its_place(&self, backoff: &Backoff<'_>) -> bool {
        let hedging = &self.policy.hedging;
        (self.later.is_some() || hedging.expects_queue())
            && hedging.suspects_queue(self.tries_before)
            && backoff.waited < self.policy.longest_queue()
            && !backoff.doubt.as_ref().is_some_and(Doubt::needs_tries)
    }

    fn note_stall(&mut self, backoff: &Backoff<'_>, is_jammed: bool, url: &impl Fn() -> String) {
        if self.stall.is_none() && (is_jammed || self.upload.is_some()) {
            let stall = self.stall.insert(self.policy.hold_up());
            if self.upload.is_some() && backoff.failures == 0 {
                stall.report(format!("{}: {STALLED}", url()));
            }
        }
        if let Some(stall) = self.stall.as_mut().filter(|_| is_jammed || self.link.2) {
            stall.set_jammed(is_jammed);
        }
    }
}

/// Whether a `silence` is more than an answer that is a little late.
fn is_long(silence: Duration, harmless: Duration) -> bool {
    silence >= JAM.max(2 * harmless)
}
