//! A timer by which the kernel kills a worker that has stopped running.
//!
//! A function at its memory limit can thrash instead of being killed. Nothing outside it can end it, and
//! its own code no longer runs, so it would hold its slot of the quota until the function's timeout.

use std::io;
use std::time::Duration;

use tokio::sync::watch;

/// How often the timer is set again.
const PERIOD: Duration = Duration::from_millis(100);

/// Runs `work`. The process is killed if its runtime stands still meanwhile for the latest `limit`.
pub(super) async fn watched<T>(
    limit: &watch::Sender<Duration>,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let timer = KillTimer::new()?;
    let mut work = std::pin::pin!(work);
    loop {
        timer.set(*limit.borrow())?;
        if let Ok(value) = tokio::time::timeout(PERIOD, &mut work).await {
            return Ok(value);
        }
    }
}

/// A POSIX timer that sends SIGKILL, which needs no code of the process to run. Dropping it disarms it.
struct KillTimer(libc::timer_t);

#[expect(unsafe_code, reason = "POSIX timers have no safe form")]
impl KillTimer {
    fn new() -> io::Result<Self> {
        // SAFETY: all zeros is a valid `sigevent`.
        let mut event: libc::sigevent = unsafe { std::mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        let mut id = std::ptr::null_mut();
        // SAFETY: both pointers are to live values of the right types.
        checked(unsafe { libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut id) })?;
        Ok(Self(id))
    }

    fn set(&self, time: Duration) -> io::Result<()> {
        // SAFETY: all zeros is a valid `itimerspec`, of a timer that does not repeat.
        let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
        setting.it_value.tv_sec = time.as_secs() as _;
        setting.it_value.tv_nsec = time.subsec_nanos().into();
        // SAFETY: the timer exists until it is dropped, and the old setting may be left out.
        checked(unsafe { libc::timer_settime(self.0, 0, &setting, std::ptr::null_mut()) })
    }
}

impl Drop for KillTimer {
    #[expect(unsafe_code, reason = "POSIX timers have no safe form")]
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

fn checked(status: libc::c_int) -> io::Result<()> {
    (status == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(2);
    const CHILD: &str = "SKYSORT_TEST_STANDSTILL";

    #[tokio::test]
    async fn only_a_process_that_stands_still_at_its_work_is_killed() {
        let stand_still = || std::thread::sleep(2 * LIMIT);
        let limit = &watch::Sender::new(LIMIT);
        match std::env::var(CHILD).as_deref() {
            Ok("working") => return watched(limit, tokio::time::sleep(2 * LIMIT)).await.unwrap(),
            Ok("hanging") => return watched(limit, async { stand_still() }).await.unwrap(),
            Ok("hanging after its limit has shrunk") => {
                limit.send_replace(100 * LIMIT);
                let work = async {
                    limit.send_replace(LIMIT);
                    tokio::time::sleep(2 * PERIOD).await;
                    tokio::time::sleep(2 * PERIOD).await;
                    stand_still();
                };
                return watched(limit, work).await.unwrap();
            }
            // Lambda freezes a process between its invocations.
            Ok(_) => {
                return watched(limit, async {})
                    .await
                    .map(|()| stand_still())
                    .unwrap();
            }
            Err(_) => {}
        }
        let states = [
            "working",
            "hanging",
            "hanging after its limit has shrunk",
            "idle",
        ];
        let children = states.map(|state| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("stands_still_at_its_work").env(CHILD, state);
            command.stdout(std::process::Stdio::null()).spawn().unwrap()
        });
        let signals = children.map(|mut it| it.wait().unwrap().signal());
        assert_eq!(
            signals,
            [None, Some(libc::SIGKILL), Some(libc::SIGKILL), None]
        );
    }
}
