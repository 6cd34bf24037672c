//! The function service: its quota, its scale-up, its bill, and what it does to workers.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, select};
use skysort_core::scheduler::Reply;
use skysort_local_cloud::FunctionConditions;
use tokio::sync::Notify;
use tokio::task::spawn_local;

use crate::time::{sleep, within};
use crate::worker::{Answer, Assignment, Worker};
use crate::world::World;

/// From an invocation's admission to its worker's first request, for a warm worker and for a new one. Assumed.
const WARM_START_S: f64 = 0.01;
const COLD_START_S: f64 = 0.15;

/// The state of the function service.
pub struct Launcher {
    pool: RefCell<Pool>,
    mass_kill: Notify,
}

#[derive(Default)]
struct Pool {
    running: u32,
    /// Since when each warm worker has been idle, oldest first.
    idle_s: VecDeque<f64>,
    starts_left: f64,
    refilled_s: f64,
    longest_s: f64,
    has_begun: bool,
}

/// What interrupts an invocation.
#[derive(Clone, Copy, PartialEq)]
enum Blow {
    Kill,
    Vanish,
    Pause,
    Twice,
}

impl Launcher {
    pub fn new(conditions: &FunctionConditions) -> Self {
        let pool = Pool {
            starts_left: conditions.scale_up.into(),
            ..Pool::default()
        };
        Self {
            pool: RefCell::new(pool),
            mass_kill: Notify::new(),
        }
    }

    pub fn running(&self) -> u32 {
        self.pool.borrow().running
    }

    /// How long the longest invocation took.
    pub fn longest_s(&self) -> f64 {
        self.pool.borrow().longest_s
    }

    /// Waits until the last worker has stopped.
    pub async fn drain(&self) {
        while self.running() > 0 {
            sleep(1.0).await;
        }
    }

    /// Takes a slot, and returns how long its worker takes to start.
    fn admit(&self, now_s: f64, limits: &FunctionConditions) -> Option<f64> {
        let pool = &mut *self.pool.borrow_mut();
        let expired = pool
            .idle_s
            .partition_point(|since_s| now_s - since_s >= limits.keep_warm.as_secs_f64());
        pool.idle_s.drain(..expired);
        let periods = (now_s - std::mem::replace(&mut pool.refilled_s, now_s))
            / FunctionConditions::SCALE_UP_PERIOD.as_secs_f64();
        pool.starts_left =
            (pool.starts_left + periods * f64::from(limits.scale_up)).min(limits.scale_up.into());
        if pool.running >= limits.concurrency || pool.idle_s.is_empty() && pool.starts_left < 1.0 {
            return None;
        }
        pool.running += 1;
        if pool.idle_s.pop_back().is_some() {
            return Some(WARM_START_S);
        }
        pool.starts_left -= 1.0;
        Some(COLD_START_S)
    }
}

/// Runs one invocation to its end, whether or not anyone waits for it. A worker that vanishes gives no answer.
pub async fn invoke(world: Rc<World>, assignment: Assignment) -> Option<Answer> {
    let (launcher, limits) = (&world.launcher, &world.scenario.conditions.functions);
    let Some(start_s) = launcher.admit(world.now_s(), limits) else {
        return Some(Reply::Refused.into());
    };
    if !std::mem::replace(&mut launcher.pool.borrow_mut().has_begun, true) {
        let (world, after_s) = (world.clone(), limits.mass_kill_after.as_secs_f64());
        spawn_local(async move {
            sleep(after_s).await;
            world.launcher.mass_kill.notify_waiters();
        });
    }
    let began_s = world.now_s();
    sleep(start_s).await;
    let doomed = world.strikes(|now| now.functions.mass_kill);
    let mass_kill = pin!(async {
        if doomed {
            launcher.mass_kill.notified().await
        } else {
            std::future::pending().await
        }
    });
    let life = pin!(within(
        limits.timeout.as_secs_f64(),
        live(&world, assignment)
    ));
    let answer = match select(life, mass_kill).await {
        Either::Left((Some(answer), _)) => answer,
        Either::Left((None, _)) => Some(Reply::Died("the worker timed out".into()).into()),
        Either::Right(_) => Some(Answer::killed()),
    };

    let seconds = world.now_s() - began_s;
    let (mut pool, mut bill) = (launcher.pool.borrow_mut(), world.bill.borrow_mut());
    bill.invocations += 1;
    bill.add_time(limits.memory_bytes, seconds);
    pool.running -= 1;
    pool.longest_s = pool.longest_s.max(seconds - start_s);
    if matches!(
        answer,
        Some(Answer {
            reply: Reply::Reported(_),
            ..
        })
    ) {
        pool.idle_s.push_back(world.now_s());
    }
    answer
}

/// The work, and the faults that strike it. One whose moment comes too late strikes before the reply is sent.
async fn live(world: &Rc<World>, assignment: Assignment) -> Option<Answer> {
    let faults = world.conditions.borrow().functions.clone();
    let speed = if world.chance(faults.slow) {
        1.0 / f64::from(FunctionConditions::SLOWDOWN)
    } else {
        1.0
    };
    let blows = [
        (Blow::Kill, faults.kill),
        (Blow::Kill, faults.out_of_memory),
        (Blow::Vanish, faults.vanish),
        (Blow::Pause, faults.pause),
        (Blow::Twice, faults.invoke_twice),
    ];
    let blow = blows
        .into_iter()
        .find(|(_, share)| world.chance(*share))
        .map(|(blow, _)| blow);
    let worker = Worker::new(world, assignment.clone(), speed);
    let mut work = Box::pin(worker.run());
    let Some(blow) = blow else {
        return Some(work.await);
    };

    let early = within(world.between(0.0, worker.usual_life_s()), &mut work).await;
    match blow {
        Blow::Kill => return Some(Answer::killed()),
        Blow::Vanish => return None,
        Blow::Pause => sleep(faults.pause_for.as_secs_f64()).await,
        Blow::Twice => start_copy(world.clone(), assignment),
    }
    Some(match early {
        Some(answer) => answer,
        None => work.await,
    })
}

fn start_copy(world: Rc<World>, assignment: Assignment) {
    spawn_local(invoke(world, assignment));
}
