//! Takes an invocation to a launcher with room for it, on this machine or another.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use http::{Request, StatusCode};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::api::{self, Answer, Invoke};
use super::launcher::Launcher;
use super::log::Trigger;
use super::routes::{Outcome, Routes};
use crate::{messages::Call, workers::Workers};

/// Marks an offer to a launcher as an asynchronous event.
const EVENT_HEADER: &str = "x-event";
const VERSION_HEADER: &str = "x-version";
/// How a launcher tells a front that an invocation ended with no answer for its caller.
const VANISHED: StatusCode = StatusCode::GONE;

pub struct Front {
    workers: Arc<Workers>,
    launcher: Arc<Launcher>,
    routes: Mutex<Routes>,
    event_dice: Mutex<StdRng>,
}

impl Front {
    pub fn new(workers: Arc<Workers>, launcher: Arc<Launcher>) -> Self {
        let (launchers, me) = (workers.fleet().launchers(), workers.fleet().me());
        let own = launchers.iter().position(|&member| member == me);
        let routes = Routes::new(launcher.conditions.concurrency, launchers.len(), own);
        Self {
            workers,
            event_dice: Mutex::new(StdRng::seed_from_u64(launcher.seed)),
            launcher,
            routes: Mutex::new(routes),
        }
    }

    /// Runs a synchronous invocation. The future must not be dropped early, or its launcher stays
    /// counted as busy.
    pub async fn invoke(&self, invoke: Invoke) -> Answer {
        match self.route(&invoke, Trigger::Synchronous).await {
            Some(answer) if answer.status() == VANISHED => std::future::pending().await,
            Some(answer) => answer,
            None => api::throttled(),
        }
    }

    /// Queues an event, and offers it again while it is throttled.
    pub fn enqueue(self: &Arc<Self>, invoke: Invoke) {
        let conditions = &self.launcher.conditions.drivers;
        let deliveries = conditions.deliveries(&mut *self.event_dice.lock().unwrap());
        for waits in deliveries {
            let (this, invoke) = (self.clone(), invoke.clone());
            self.launcher.spawn(async move {
                for wait in waits {
                    sleep(wait).await;
                    if this.route(&invoke, Trigger::Event).await.is_some() {
                        break;
                    }
                }
            });
        }
    }

    /// Answers an offer that another member's front makes to this machine's launcher.
    pub async fn accept(&self, offer: Request<Bytes>) -> Answer {
        let trigger = if offer.headers().contains_key(EVENT_HEADER) {
            Trigger::Event
        } else {
            Trigger::Synchronous
        };
        let version = offer
            .headers()
            .get(VERSION_HEADER)
            .and_then(|name| self.launcher.deployment.find(name.to_str().ok()?, None));
        let Some(version) = version else {
            return api::service_error("The members differ in --memory, or in their functions.");
        };
        let payload = offer.into_body();
        match self.launcher.invoke(Invoke { version, payload }, trigger) {
            Ok(reply) => reply
                .await
                .map_or_else(|_| api::empty(VANISHED), api::invoked),
            Err(_) => api::throttled(),
        }
    }

    /// Gives `None` if no launcher took the invocation.
    async fn route(&self, invoke: &Invoke, trigger: Trigger) -> Option<Answer> {
        let fleet = self.workers.fleet();
        let function = invoke.version.function;
        for _ in fleet.launchers() {
            let index = self.routes.lock().unwrap().pick(function, Instant::now())?;
            let (outcome, answer) = self.offer(fleet.launchers()[index], invoke, trigger).await;
            self.routes
                .lock()
                .unwrap()
                .settle(index, function, outcome, Instant::now());
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    async fn offer(
        &self,
        member: usize,
        invoke: &Invoke,
        trigger: Trigger,
    ) -> (Outcome, Option<Answer>) {
        let fleet = self.workers.fleet();
        // It is asked first, since an offer that gets no answer cannot be made to another.
        match fleet.call(member, &Call::Serves).await {
            Ok(true) => {}
            Ok(false) => return (Outcome::Refused, None),
            Err(_) => return (Outcome::Unreachable, None),
        }
        let mut offer = Request::post("/invoke").header(VERSION_HEADER, invoke.version.arn());
        if trigger == Trigger::Event {
            offer = offer.header(EVENT_HEADER, "true");
        }
        let offer = offer
            .body(invoke.payload.clone())
            .expect("the request is valid");
        let result = if member == fleet.me() {
            Ok(self.accept(offer).await)
        } else {
            fleet.send(member, offer).await
        };
        match result {
            Ok(answer) if answer.status() == StatusCode::TOO_MANY_REQUESTS => {
                (Outcome::Refused, None)
            }
            Ok(answer) => (Outcome::Ran, Some(answer)),
            Err(error) if error.kind() == io::ErrorKind::NotConnected => {
                (Outcome::Unreachable, None)
            }
            // It may have run, or be running still, so whether to try again is the caller's
            // decision.
            Err(error) => (
                Outcome::Unreachable,
                Some(api::service_error(&format!("Lost the launcher: {error}"))),
            ),
        }
    }
}
