//! A fleet that keeps several copies of each object.
//!
//! The stores are divided into groups that never speak to each other, and a name hashes to one
//! group. An object has two parts there:
//!
//! - Its *bytes* never change, so they need no agreement. They go to the first stores of the group
//!   that answer, and the entry names those as its holders.
//! - Its *entry* is decided by the group's `leader`, which answers look-ups and listings too. A
//!   change counts once a majority of the group's `replica`s have it on disk.
//!
//! A leader is chosen by `election`, and sees to the `repair` of missing copies. A [`Keeper`] is
//! one store's part in all this. [`Copies`] is how any process of the fleet uses the groups.

mod election;
mod keeper;
mod leader;
mod placement;
mod repair;
mod replica;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::select_all};
use s3s::S3ErrorCode;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

pub use self::{keeper::Keeper, placement::Placement};
use crate::{
    entry::BlobId,
    fleet::Fleet,
    messages::{Call, GroupCall, Holder},
    refusal::{Refusal, Result},
};

/// How long a request waits for its group to have a leader. It is enough for an election.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// With fewer copies, the loss of one store could take an acknowledged object with it.
const FEWEST_COPIES: usize = 2;

pub struct Copies {
    pub placement: Placement,
    fleet: Arc<Fleet>,
    /// Each group's leader, as far as this process knows. One request at a time looks for it.
    leaders: Vec<Mutex<Option<usize>>>,
    /// Unset in a store, from its start until its leader has vouched for it.
    is_caught_up: watch::Sender<bool>,
}

impl Copies {
    pub fn new(fleet: Arc<Fleet>, placement: Placement) -> Self {
        Self {
            leaders: (0..placement.groups).map(|_| Mutex::default()).collect(),
            is_caught_up: watch::Sender::new(true),
            placement,
            fleet,
        }
    }

    /// Waits until this process may answer clients.
    pub async fn caught_up(&self) -> Result<()> {
        let mut state = self.is_caught_up.subscribe();
        match timeout(PATIENCE, state.wait_for(|&is_caught_up| is_caught_up)).await {
            Ok(_) => Ok(()),
            Err(_) => Err(Refusal::unavailable("This store is catching up.")),
        }
    }

    pub fn is_caught_up(&self) -> bool {
        *self.is_caught_up.borrow()
    }

    /// Takes a call to a group's leader. A change is sent again only if it was certainly not made.
    pub async fn consult<R: DeserializeOwned>(&self, group: usize, call: &Call) -> Result<R> {
        let mut deadline = Instant::now() + PATIENCE;
        loop {
            let leader = timeout_at(deadline, self.leader(group)).await;
            let leader = leader.map_err(|_| {
                Refusal::unavailable("Too few of this key's stores answer to choose a leader.")
            })?;
            let sent = Instant::now();
            let refusal = match self.fleet.call(self.fleet.stores()[leader], call).await {
                Err(refusal) if refusal.is(S3ErrorCode::ServiceUnavailable) => refusal,
                answer => return answer,
            };
            // Whoever holds the lock may be looking for the next leader already.
            if let Ok(mut known) = self.leaders[group].try_lock() {
                known.take_if(|known| *known == leader);
            }
            // A leader that has lost its place may have taken long to find that out.
            if refusal.had_no_effect() {
                deadline += sent.elapsed();
            }
            let may_repeat = refusal.had_no_effect() || !matches!(call, Call::Change(_));
            if !may_repeat || Instant::now() >= deadline {
                return Err(refusal);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn leader(&self, group: usize) -> usize {
        let mut known = self.leaders[group].lock().await;
        if let Some(leader) = *known {
            return leader;
        }
        let asking = self.placement.replicas_of(group).into_iter().map(|store| {
            let until_it_leads = async move {
                while !self.ask(store, GroupCall::Leads).await.unwrap_or(false) {
                    sleep(RETRY_PAUSE).await;
                }
                store
            };
            until_it_leads.boxed()
        });
        *known.insert(select_all(asking).await.0)
    }

    /// The store that is to take an upload. It is asked first, since a body cannot be sent twice.
    pub async fn first_holder(&self, name: &str) -> Result<usize> {
        for store in self.placement.candidates(name) {
            if self
                .ask(store, GroupCall::TakesUploads)
                .await
                .unwrap_or(false)
            {
                return Ok(store);
            }
        }
        Err(Refusal::unavailable("None of this key's stores answers."))
    }

    /// Has other stores copy a blob that this one has just written. Returns all its holders.
    pub async fn spread(&self, name: &str, blob: BlobId, bytes: u64) -> Result<Vec<Holder>> {
        let from = self.fleet.store_number();
        let wanted = self.placement.copies_of(name);
        let mut holders = vec![self.ask(from, GroupCall::Introduce).await?];
        for store in self.placement.candidates(name) {
            let fetch = GroupCall::Fetch { blob, bytes, from };
            if holders.len() < wanted
                && store != from
                && let Ok(holder) = self.ask(store, fetch).await
            {
                holders.push(holder);
            }
        }
        match holders.len() < wanted.min(FEWEST_COPIES) {
            true => Err(Refusal::unavailable("No other store takes a copy.")),
            false => Ok(holders),
        }
    }

    async fn ask<R: DeserializeOwned>(&self, store: usize, call: GroupCall) -> Result<R> {
        let member = self.fleet.stores()[store];
        self.fleet.call(member, &Call::Group(call)).await
    }
}
