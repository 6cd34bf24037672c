//! A leader's care for its group's bytes: it finds the copies that are gone, and has new ones made.
//!
//! A store that has restarted is *audited*: its disk is compared with the entries that name it. A
//! store that is merely away stays a holder, since it may return, but others take copies too.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use rand::seq::SliceRandom;
use s3s::S3ErrorCode;
use tokio::time::{Instant, sleep};

use super::{
    Copies,
    leader::{LATEST_ENTRY, Leader},
};
use crate::{
    entry::{BlobId, Entry},
    messages::{GroupCall, Held, Holder},
    refusal::Result,
    store::table::Table,
};

const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// How long a store may be away before its objects are copied. A restart takes less.
const GRACE: Duration = Duration::from_secs(10);
/// Finds an upload that reached a disk just before that was replaced, and blobs that nobody needs.
const AUDIT_PERIOD: Duration = Duration::from_secs(60);
const ORPHAN_AGE: Duration = LATEST_ENTRY.saturating_mul(3);
const COPIES_PER_ROUND: usize = 128;
const COPIES_AT_ONCE: usize = 16;

pub struct Repair<'a> {
    copies: &'a Copies,
    leader: &'a Leader,
    stores: BTreeMap<usize, Health>,
}

#[derive(Clone, Copy)]
struct Health {
    /// One that cannot read its disk does not, nor does one on another fleet's folder.
    answers: bool,
    is_waiting: bool,
    heard: Instant,
    /// The run that was last audited, and when.
    audited: Option<(u64, Instant)>,
}

/// A copy that is to be made.
struct Job {
    name: String,
    entry: Entry,
    from: usize,
    /// The stores that may take it, in the order in which they are tried.
    to: Vec<usize>,
}

impl<'a> Repair<'a> {
    pub fn new(copies: &'a Copies, leader: &'a Leader, group: usize) -> Self {
        let health = Health {
            answers: false,
            is_waiting: false,
            heard: Instant::now(),
            audited: None,
        };
        let stores = copies.placement.stores_of(group);
        Self {
            stores: stores.map(|store| (store, health)).collect(),
            copies,
            leader,
        }
    }

    pub async fn run(mut self) {
        loop {
            let stores = self.stores.keys();
            let health = join_all(stores.map(|&store| self.examine(store))).await;
            self.stores.extend(health);
            if !self.mend().await.unwrap_or(false) {
                sleep(ROUND_PAUSE).await;
            }
        }
    }

    async fn examine(&self, store: usize) -> (usize, Health) {
        let mut health = self.stores[&store];
        let examine = GroupCall::Examine(self.leader.term);
        let answer = self.copies.ask::<(u64, bool)>(store, examine).await;
        health.answers = answer.is_ok();
        health.is_waiting = matches!(answer, Ok((_, false)));
        if let Ok((run, _)) = answer {
            let is_fresh =
                |(audited, at): (u64, Instant)| audited == run && at.elapsed() < AUDIT_PERIOD;
            if !health.audited.is_some_and(is_fresh) {
                match self.audit(store, run).await {
                    Ok(()) => health.audited = Some((run, Instant::now())),
                    Err(refusal) => health.answers = !refusal.is(S3ErrorCode::InternalError),
                }
            }
        }
        if health.answers {
            health.heard = Instant::now();
        }
        (store, health)
    }

    /// Makes a store the holder of exactly what it has, and has it discard what nobody needs.
    async fn audit(&self, store: usize, run: u64) -> Result<()> {
        // Only these are judged, since a later entry's blob could be missing from the inventory.
        let earlier = self.leader.begin_audit(store, run).await?;
        let inventory = GroupCall::Inventory(self.leader.term);
        let held: Vec<Held> = self.copies.ask(store, inventory).await?;
        let sizes: HashMap<_, _> = held.iter().map(|held| (held.blob, held.bytes)).collect();
        let orphans = self.leader.survey(|table| {
            // An entry may have moved into its history or out of it meanwhile, so it is known by its
            // blob.
            let wrong = table.entries().filter_map(|(name, entry)| {
                let holds = sizes.get(&entry.blob) == Some(&entry.blob_bytes());
                (holds != entry.holders.contains(&store) && earlier.contains(&entry.blob))
                    .then(|| (name.clone(), entry.blob, holds))
            });
            for (name, blob, holds) in Vec::from_iter(wrong) {
                self.note(table, name, blob, store, holds);
            }
            let needed: HashSet<_> = table.entries().map(|(_, entry)| entry.blob).collect();
            let old = held.iter().filter(|held| held.age > ORPHAN_AGE);
            Vec::from_iter(
                old.map(|held| held.blob)
                    .filter(|blob| !needed.contains(blob)),
            )
        });
        let discard = GroupCall::Discard(orphans.await?);
        self.copies.ask(store, discard).await
    }

    /// Records whether a store holds a blob. A scratch object goes with its only copy. Any other
    /// stays and answers 503: it must never seem not to have been written, and a disk may return.
    fn note(&self, table: &mut Table, name: String, blob: BlobId, store: usize, holds: bool) {
        let Some(holders) = (table.holders(&name, blob)).filter(|it| it.contains(&store) != holds)
        else {
            return;
        };
        let others = holders.iter().copied().filter(|&other| other != store);
        let holders = Vec::from_iter(others.chain(holds.then_some(store)));
        if holders.is_empty() && self.copies.placement.copies_of(&name) == 1 {
            table.forget(&name);
        } else {
            table.set_holders(&name, holders);
        }
    }

    /// Makes some of the copies that are lacking, and tells whether it made any. Stores are vouched
    /// for once all that disks have lost is made good.
    async fn mend(&self) -> Result<bool> {
        let plan_all = |table: &mut Table| {
            Vec::from_iter(
                table
                    .entries()
                    .filter_map(|(name, entry)| self.plan(name, entry)),
            )
        };
        let (mut lost, mut away): (Vec<_>, Vec<_>) =
            (self.leader.survey(plan_all).await?.into_iter()).partition(|job| {
                job.entry.holders.len() < self.copies.placement.copies_of(&job.name)
            });
        if lost.is_empty() {
            let vouchers = self.stores.iter().filter_map(|(&store, health)| {
                let (run, _) = health.audited.filter(|_| health.is_waiting)?;
                Some(self.copies.ask::<()>(store, GroupCall::Vouch { run }))
            });
            join_all(vouchers).await;
        }
        // Otherwise copies that no store can take would be the only ones tried.
        lost.shuffle(&mut rand::rng());
        away.shuffle(&mut rand::rng());
        let jobs = lost.into_iter().chain(away).take(COPIES_PER_ROUND);
        let copying = Vec::from_iter(jobs.map(|job| self.copy(job)));
        let outcomes = stream::iter(copying).buffer_unordered(COPIES_AT_ONCE);
        Ok(outcomes.collect::<Vec<_>>().await.contains(&true))
    }

    fn plan(&self, name: &str, entry: &Entry) -> Option<Job> {
        let holders = || entry.holders.iter().copied();
        let counts = |store: &usize| {
            let health = self.stores[store];
            health.answers || health.heard.elapsed() < GRACE
        };
        if holders().filter(counts).count() >= self.copies.placement.copies_of(name) {
            return None;
        }
        let answers = |store: &usize| self.stores[store].answers;
        let from = holders().find(answers)?;
        let candidates = self.copies.placement.candidates(name).filter(answers);
        let to = Vec::from_iter(candidates.filter(|store| !entry.holders.contains(store)));
        (!to.is_empty()).then(|| Job {
            from,
            to,
            name: name.to_owned(),
            entry: entry.clone(),
        })
    }

    async fn copy(&self, job: Job) -> bool {
        let (blob, bytes, from) = (job.entry.blob, job.entry.blob_bytes(), job.from);
        for to in job.to {
            let fetch = GroupCall::Fetch { blob, bytes, from };
            match self.copies.ask::<Holder>(to, fetch).await {
                Ok(_) => {
                    let note = |table: &mut Table| self.note(table, job.name, blob, to, true);
                    return self.leader.decide(note).await.is_ok();
                }
                Err(refusal) if refusal.is(S3ErrorCode::InternalError) => {
                    eprintln!("store {} cannot copy {}: {refusal}", to + 1, job.name);
                }
                // The fault may be the source's, which the next round examines.
                Err(_) => break,
            }
        }
        false
    }
}
