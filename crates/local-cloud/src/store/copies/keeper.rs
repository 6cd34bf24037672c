//! What one store does for its group: it holds bytes, keeps a replica, and leads when it is chosen.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc, Mutex, Once,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};
use s3s::Body;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{Copies, election::Electorate, leader::Leader, repair::Repair, replica::Replica};
use crate::{
    entry::{BlobId, Change, Changed},
    fleet::json,
    messages::{Call, Errand, GroupCall, Holder, Reader, Term},
    refusal::{Refusal, Result},
    store::{blobs::Blobs, disk::on_disk, journal::Place},
};

/// The pause between campaigns is drawn from this, so that two replicas seldom stand at once.
const CAMPAIGN_PAUSE: std::ops::Range<Duration> =
    Duration::from_millis(50)..Duration::from_millis(400);

pub struct Keeper {
    copies: Arc<Copies>,
    blobs: Arc<Blobs>,
    group: usize,
    /// In a large group, most stores are never asked about theirs.
    replica: Arc<Replica>,
    has_vote: bool,
    /// Whether the folder is of another fleet than the leader that was last heard from.
    is_foreign: AtomicBool,
    /// Since when stores have been away, as the last leader told it.
    away: Mutex<BTreeMap<usize, Instant>>,
    leader: Mutex<Option<Arc<Leader>>>,
}

impl Keeper {
    pub fn open(dir: &Path, copies: Arc<Copies>, blobs: Arc<Blobs>) -> anyhow::Result<Self> {
        let (store, placement) = (copies.fleet.store_number(), &copies.placement);
        let place = Place {
            shard: store,
            shards: placement.stores,
            groups: placement.groups,
        };
        let group = placement.group_of(store);
        copies.is_caught_up.send_replace(false);
        Ok(Self {
            replica: Arc::new(Replica::open(dir.into(), place)?),
            has_vote: placement.replicas_of(group).contains(&store),
            is_foreign: AtomicBool::new(false),
            away: Mutex::default(),
            leader: Mutex::default(),
            copies,
            blobs,
            group,
        })
    }

    /// Leads the group whenever it can, for as long as the store lives.
    pub async fn run(self: Arc<Self>) {
        if !self.has_vote {
            return;
        }
        let electorate = Arc::new(Electorate {
            copies: self.copies.clone(),
            replicas: self.copies.placement.replicas_of(self.group),
            warning: Once::new(),
        });
        loop {
            sleep(rand::random_range(CAMPAIGN_PAUSE)).await;
            let Some(mandate) = electorate.campaign(&self.replica).await else {
                continue;
            };
            let leader = Arc::new(Leader::new(mandate, electorate.replicas.len()));
            *self.leader.lock().unwrap() = Some(leader.clone());
            eprintln!("this store now leads its group");
            let away = self.away.lock().unwrap().clone();
            tokio::select! {
                () = leader.lead(&electorate) => {}
                () = Repair::new(&self.copies, &leader, self.group, &away).run() => {}
            }
            *self.leader.lock().unwrap() = None;
            eprintln!("this store no longer leads its group");
            spawn_blocking(|| drop(leader));
        }
    }

    /// Lets another store open the folder.
    pub fn release(&self) {
        self.replica.release();
    }

    pub fn leader(&self) -> Result<Arc<Leader>> {
        let leader = self.leader.lock().unwrap().clone();
        (leader.filter(|leader| leader.has_lease()))
            .ok_or_else(|| Refusal::misdirected("This store does not lead its group."))
    }

    /// Has this store's leader make changes. If that loses its place meanwhile, the next one tells what
    /// became of them.
    pub async fn change(&self, changes: Vec<Change>) -> Result<Vec<Changed>> {
        let call = Call::Group(GroupCall::Inheritance);
        let inherited = async { Box::pin(self.copies.consult(self.group, &call)).await };
        self.leader()?.change(changes, inherited).await
    }

    pub async fn answer(&self, call: GroupCall) -> Result<Body> {
        if let GroupCall::Examine { term, .. } | GroupCall::Inventory(term) = call {
            self.compare_folder(term);
        }
        Ok(match call {
            GroupCall::Leads => json(self.leader().is_ok()),
            GroupCall::Standing => json(self.replica.standing()?),
            GroupCall::Announce(term) => json(self.replica.hear_of(term)?),
            GroupCall::Inheritance => json(self.leader()?.inheritance().await?),
            GroupCall::Vote { term, lease } => {
                // Several come each second, and each could hold a thread.
                self.blobs.check_stalls()?;
                let replica = self.replica.clone();
                json(on_disk(move || Ok(replica.vote(term, lease))).await??)
            }
            GroupCall::Update(update) => {
                let replica = self.replica.clone();
                json(on_disk(move || Ok(replica.update(update))).await??)
            }
            // The replica tells fleets apart by itself. The other calls are about blobs.
            _ if self.is_foreign.load(SeqCst) => {
                return Err(Refusal::unavailable(
                    "This store's folder is of another fleet.",
                ));
            }
            GroupCall::TakesUploads => json(!self.blobs.is_failing() && self.has_company()),
            GroupCall::Introduce => json(self.as_holder()),
            GroupCall::Examine { away, .. } => {
                let since = |(store, time)| Some((store, Instant::now().checked_sub(time)?));
                *self.away.lock().unwrap() = away.into_iter().filter_map(since).collect();
                json((self.replica.run, self.copies.is_caught_up()))
            }
            GroupCall::Inventory(term) => {
                let held = self.blobs.audit().await?;
                if !self.has_vote {
                    let replica = self.replica.clone();
                    on_disk(move || Ok(replica.adopt(term.lineage))).await??;
                }
                json(held)
            }
            GroupCall::Fetch { blob, bytes, from } => {
                self.fetch(blob, bytes, from).await?;
                json(self.as_holder())
            }
            GroupCall::Discard(blobs) => {
                self.blobs.discard(blobs);
                json(())
            }
            GroupCall::Vouch { run } => {
                let is_current = !self.has_vote || self.replica.standing()?.is_current;
                if run == self.replica.run && is_current {
                    self.copies.is_caught_up.send_replace(true);
                }
                json(())
            }
        })
    }

    fn compare_folder(&self, leader: Term) {
        let is_foreign = self.replica.stamp().is_foreign_to(leader);
        let was_foreign = self.is_foreign.swap(is_foreign, SeqCst);
        if is_foreign && !was_foreign {
            eprintln!(
                "this store and its leader hold folders of different fleets, so it takes no part: start it on \
                 its own --dir, or on an empty one"
            );
        }
    }

    fn as_holder(&self) -> Holder {
        Holder {
            store: self.copies.fleet.store_number(),
            run: self.replica.run,
            stamp: self.replica.stamp(),
        }
    }

    fn has_company(&self) -> bool {
        let Copies {
            fleet, placement, ..
        } = &*self.copies;
        let mut members = placement
            .stores_of(self.group)
            .map(|store| fleet.stores()[store]);
        members.any(|member| member != fleet.me() && !fleet.is_silent(member))
    }

    async fn fetch(&self, blob: BlobId, bytes: u64, from: usize) -> Result<()> {
        let fleet = &self.copies.fleet;
        let source = fleet.stores()[from];
        let fetching = async {
            let errand = Errand::Read(blob, 0..bytes, Reader::Store);
            let body = fleet.open(source, &errand, Body::empty()).await?;
            let chunks = body.map_err(Refusal::unavailable).boxed();
            self.blobs.write_copy(blob, bytes, chunks).await
        };
        fleet.unless_silent(source, fetching).await
    }
}
