//! When a running worker is frozen: while it is paused, when it is a slow one, and when it has had
//! its share of a processor. Reads no clock.

use std::time::Duration;

use tokio::time::Instant;

use crate::options::FunctionConditions;

/// A slow worker runs for this long, and is then frozen for the rest of its turn.
const SLOW_SLICE: Duration = Duration::from_millis(5);
/// The kernel reports processor time in steps of this size, so it is no use to look more often.
const CPU_POLL: Duration = Duration::from_millis(10);
/// The processor time that an idle worker saves up. It covers the rounding of user and system time.
const CPU_SAVINGS: Duration = Duration::from_millis(20);

pub struct Pace {
    paused_until: Option<Instant>,
    slow: Option<Turns>,
    cpu: Option<CpuShare>,
}

/// Running and resting by turns.
struct Turns {
    is_resting: bool,
    switch_at: Instant,
}

struct CpuShare {
    processors: f64,
    /// The process's total at the last reading.
    used: Duration,
    /// When the share has covered all that was used.
    paid_at: Instant,
    read_at: Instant,
}

impl Pace {
    pub fn new(is_slow: bool, now: Instant) -> Self {
        let turns = Turns {
            is_resting: true,
            switch_at: now,
        };
        Self {
            paused_until: None,
            slow: is_slow.then_some(turns),
            cpu: None,
        }
    }

    /// Holds a process that has `used` this much so far to a number of `processors`.
    pub fn limit_cpu(&mut self, processors: f64, used: Duration, now: Instant) {
        self.cpu = Some(CpuShare {
            processors,
            used,
            paid_at: now,
            read_at: now,
        });
    }

    pub fn pause_until(&mut self, moment: Instant) {
        self.paused_until = Some(moment);
    }

    /// Moves on to `now`. `cpu_time` reads the process's total.
    pub fn advance(&mut self, now: Instant, cpu_time: impl FnOnce() -> Option<Duration>) {
        self.paused_until.take_if(|until| *until <= now);
        if let Some(turns) = self.slow.as_mut().filter(|turns| turns.switch_at <= now) {
            turns.is_resting = !turns.is_resting;
            let slices = if turns.is_resting {
                FunctionConditions::SLOWDOWN - 1
            } else {
                1
            };
            turns.switch_at = now + SLOW_SLICE * slices;
        }
        if let Some(cpu) = &mut self.cpu {
            let used = cpu_time().unwrap_or(cpu.used).max(cpu.used);
            let earliest = cpu.read_at - CPU_SAVINGS.div_f64(cpu.processors);
            cpu.paid_at = cpu.paid_at.max(earliest) + (used - cpu.used).div_f64(cpu.processors);
            cpu.used = used;
            cpu.read_at = now;
        }
    }

    /// Whether the worker is paused or has run ahead of its share. Its reply must wait too.
    pub fn is_held(&self) -> bool {
        self.paused_until.is_some()
            || self
                .cpu
                .as_ref()
                .is_some_and(|cpu| cpu.paid_at > cpu.read_at)
    }

    pub fn is_frozen(&self) -> bool {
        self.is_held() || self.slow.as_ref().is_some_and(|turns| turns.is_resting)
    }

    /// When to advance next.
    pub fn next_change(&self) -> Option<Instant> {
        let cpu = self.cpu.as_ref().map(|cpu| {
            if cpu.paid_at > cpu.read_at {
                cpu.paid_at
            } else {
                cpu.read_at + CPU_POLL
            }
        });
        let slow = self.slow.as_ref().map(|turns| turns.switch_at);
        [self.paused_until, slow, cpu].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The processor seconds that a worker gets in ten seconds, if it keeps `threads` busy whenever
    /// it may run.
    fn cpu_seconds(mut pace: Pace, start: Instant, threads: f64) -> f64 {
        let mut used = Duration::ZERO;
        let mut now = start;
        while now < start + Duration::from_secs(10) {
            pace.advance(now, || Some(used));
            let next = pace.next_change().unwrap();
            if !pace.is_frozen() {
                used += (next - now).mul_f64(threads);
            }
            now = next;
        }
        used.as_secs_f64()
    }

    #[test]
    fn a_worker_gets_what_it_needs_up_to_its_share() {
        let start = Instant::now() + Duration::from_secs(60);
        for (threads, expected) in [(4.0, 2.5), (1.0, 2.5), (0.2, 2.0)] {
            let mut pace = Pace::new(false, start);
            pace.limit_cpu(0.25, Duration::ZERO, start);
            let got = cpu_seconds(pace, start, threads);
            assert!(
                (got - expected).abs() < 0.05,
                "{got} with {threads} threads"
            );
        }
    }

    #[test]
    fn a_slow_worker_runs_a_fifth_of_the_time() {
        let start = Instant::now();
        assert_eq!(cpu_seconds(Pace::new(true, start), start, 1.0), 2.0);
    }
}
