//! The function that runs drivers, and the events that start them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use skysort_engine::{Client, Settings};
use skysort_local_cloud::{Function, Strike};
use tokio::task::{JoinHandle, spawn_local};
use tokio_util::sync::CancellationToken;

use super::Version;
use crate::environment::Surroundings;
use crate::machine::Machine;
use crate::tenant::{Event, Tenant};
use crate::time::{sleep, within};

/// Starts a driver if the limits allow. It runs to its end whether or not anyone waits for its answer.
/// One that is killed gives none.
pub fn start(tenant: &Arc<Tenant>, payload: &[u8]) -> Option<JoinHandle<Option<Vec<u8>>>> {
    let world = &tenant.world;
    let version = Version {
        function: Function::Drivers,
        memory_bytes: world.conditions().functions.drivers.driver_memory,
    };
    let start_up = world.launcher.admit(world.elapsed(), version)?;
    let invocation = invocation(tenant.clone(), version, payload.to_vec(), start_up);
    Some(spawn_local(tenant.drivers.track_future(invocation)))
}

/// Queues an event, and offers it again while it is throttled.
pub fn enqueue(tenant: &Arc<Tenant>, payload: &[u8]) {
    let world = &tenant.world;
    let deliveries = (world.faults().functions.drivers).deliveries(&mut *world.dice());
    for waits in deliveries {
        let (receiver, payload) = (tenant.clone(), payload.to_vec());
        spawn_local(tenant.drivers.track_future(async move {
            for wait in waits {
                sleep(wait).await;
                if start(&receiver, &payload).is_some() {
                    break;
                }
            }
        }));
    }
}

async fn invocation(
    tenant: Arc<Tenant>,
    version: Version,
    payload: Vec<u8>,
    start_up: Duration,
) -> Option<Vec<u8>> {
    let world = &tenant.world;
    let admitted_at = world.elapsed();
    let faults = &world.faults().functions;
    let strike = (faults.drivers).strike(world.launcher.count_driver(), &mut *world.dice());
    sleep(start_up).await;

    let surroundings = Surroundings::new(Machine::driver(&tenant));
    let command = surroundings.command;
    tracing::debug!(command, ?strike, "a driver begins");
    let client = Client::new(Settings::default(), drop, CancellationToken::new())
        .with_environment(Arc::new(surroundings));
    let live = async {
        let mut work = pin!(client.drive(&payload, faults.timeout, version.memory_bytes));
        if let Some((strike, after)) = strike {
            match (within(after, &mut work).await, strike) {
                (Some(answer), _) => return Some(answer),
                (None, Strike::Kill) => return None,
                (None, Strike::Pause) => {
                    let time_left = faults.timeout.saturating_sub(after);
                    tenant.note_freeze(version.memory_bytes, faults.pause_for, time_left);
                    sleep(faults.pause_for).await;
                }
            }
        }
        Some(work.await)
    };
    let answer = within(faults.timeout, live).await.flatten();
    tracing::debug!(command, was_killed = answer.is_none(), "a driver ends");

    let now = world.elapsed();
    (world.launcher).release(now, Duration::ZERO, answer.as_ref().map(|_| version));
    tenant.bill_invocation(version.memory_bytes, now - admitted_at);
    tenant.note(|| Event::CommandEnded(command));
    answer
}
