//! Notices a member that has fallen silent. One that is frozen or cut off closes no connection, so
//! without this every call to it would wait out a timeout of its own.

use std::{pin::pin, time::Duration};

use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::refusal::{Refusal, Result};

/// A member is pinged once a call to it has taken this long.
const SUSPICION: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const PING_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Trusted,
    Pinged,
    Silent,
}

/// What this process knows of one member.
#[derive(Default)]
pub struct Lookout(watch::Sender<State>);

impl Lookout {
    pub fn is_silent(&self) -> bool {
        *self.0.borrow() == State::Silent
    }

    /// Runs `work`, however long it takes, unless the member leaves a ping unanswered. From then
    /// until it answers one, all work is refused. `ping` tells whether it was answered.
    pub async fn guard<T, Ping: Future<Output = bool> + Send>(
        &self,
        work: impl Future<Output = Result<T>>,
        ping: impl Fn() -> Ping + Clone + Send + 'static,
    ) -> Result<T> {
        const SILENT: &str = "A member of the fleet does not answer.";
        let mut state = self.0.subscribe();
        if self.is_silent() {
            return Err(Refusal::misdirected(SILENT));
        }
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                _ = state.wait_for(|state| *state == State::Silent) => {
                    return Err(Refusal::unavailable(SILENT));
                }
                () = sleep(SUSPICION) => self.check(ping.clone()),
            }
        }
    }

    fn check<Ping: Future<Output = bool> + Send>(&self, ping: impl Fn() -> Ping + Send + 'static) {
        let mut is_first = false;
        // The calls that wait need not hear of this.
        self.0.send_if_modified(|state| {
            is_first = *state == State::Trusted;
            if is_first {
                *state = State::Pinged;
            }
            false
        });
        if is_first {
            let state = self.0.clone();
            tokio::spawn(async move {
                // A broken connection is no answer: that to a silent member breaks every few seconds.
                while !is_answered(ping()).await {
                    state.send_replace(State::Silent);
                    sleep(PING_PAUSE).await;
                }
                state.send_replace(State::Trusted);
            });
        }
    }
}

/// The time is counted in steps. So a process that has stood still does not take that for another's silence.
async fn is_answered(ping: impl Future<Output = bool>) -> bool {
    const STEPS: u32 = 20;
    let mut ping = pin!(ping);
    for _ in 0..STEPS {
        if let Ok(answered) = timeout(PING_TIMEOUT / STEPS, &mut ping).await {
            return answered;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep_until};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_process_that_stood_still_holds_no_other_to_be_silent() {
        let lookout = Lookout::default();
        lookout.check(std::future::pending);
        tokio::task::yield_now().await;
        tokio::time::advance(PING_TIMEOUT * 5).await;
        sleep(PING_TIMEOUT / 2).await;
        assert!(!lookout.is_silent());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_work_is_waited_for_but_a_silent_member_is_not() {
        let lookout = Lookout::default();
        let minute = Duration::from_secs(60);
        let slow = async || {
            sleep(minute).await;
            Ok(())
        };
        lookout.guard(slow(), || async { true }).await.unwrap();

        let frozen = Instant::now();
        let ping = move || async move {
            // For half a minute pings hang, and for another half they fail.
            sleep_until(frozen + minute / 2).await;
            frozen.elapsed() > minute
        };
        let cut_short = lookout.guard(slow(), ping).await.unwrap_err();
        let never_sent = lookout.guard(slow(), ping).await.unwrap_err();
        assert!(!cut_short.had_no_effect() && never_sent.had_no_effect());
        assert_eq!(frozen.elapsed(), SUSPICION + PING_TIMEOUT);
        sleep(minute * 3 / 4).await;
        assert!(lookout.is_silent());
        sleep(minute).await;
        lookout.guard(slow(), ping).await.unwrap();
    }
}
