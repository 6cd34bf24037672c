//! The authority on the names that hash to one machine.
//!
//! A change applies in memory at once, under one lock, which makes conditional writes atomic. It is
//! *settled* when it is in the journal and the index has accepted it. No answer reveals a state
//! that is not yet settled: not an acknowledgement, a 412, a read or a 404. The index remembers
//! each shard's version and lineage, so a shard that starts on an empty, old or foreign disk is
//! found out, never settles, and answers only 503.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex, Once},
    time::Duration,
};

use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{
    blobs::Blobs,
    clock::since_epoch,
    disk::on_disk,
    folder_lock::FolderLock,
    journal::{Batch, Journal, Place},
    layout::Layout,
    stalls::LONGEST_CALL,
    table::Table,
    watermark::Watermark,
};
use crate::{
    entry::{Change, Changed, Entry},
    fleet::Fleet,
    messages::{Call, Report, Stamp, Term, Verdict},
    refusal::{Refusal, Result},
};

const START_TIMEOUT: Duration = Duration::from_secs(1);
/// A change waits this long for a disk or an index that fails. If they are only slow, it waits on.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The shard, its witness and its index sync one after another.
const SLOWEST_SETTLING: Duration = LONGEST_CALL.saturating_mul(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A lost disk may hold changes that were never acknowledged. Its successor counts on from beyond any.
const LOST_DISK_GAP: u64 = 1 << 32;

pub struct Shard {
    dir: PathBuf,
    place: Place,
    layout: Layout,
    durable: bool,
    fleet: Arc<Fleet>,
    blobs: Arc<Blobs>,
    state: Mutex<Table>,
    journal: Mutex<Journal>,
    watermark: Watermark,
    changed: Notify,
    /// The latest settled version; `None` until the index has vouched for this disk.
    settled: watch::Sender<Option<u64>>,
    /// Whether the last try at settling succeeded.
    is_sound: watch::Sender<bool>,
    lock: FolderLock,
}

impl Shard {
    pub fn open(
        dir: PathBuf,
        durable: bool,
        fleet: Arc<Fleet>,
        layout: Layout,
        number: usize,
        blobs: Arc<Blobs>,
    ) -> anyhow::Result<Self> {
        let lock = FolderLock::take(&dir)?;
        let place = Place {
            shard: number,
            shards: layout.shards,
            groups: 0,
        };
        let (mut stamp, entries) = Journal::replay(&dir, place)?;
        let watermark = Watermark::check(&dir, stamp.version)?;
        // A journal is made before any blob, and the sweep below would take all of them for a crash's.
        anyhow::ensure!(
            Journal::is_in(&dir) || blobs.inventory()?.is_empty(),
            "{} has the bytes of objects, but its journal is missing or empty. Finish moving or restoring the \
             folder, or empty it to give up those objects",
            dir.display()
        );
        if stamp.version == 0 {
            stamp.term.lineage = rand::random_range(1..=u64::MAX);
        } else if stamp.term.lineage == 0 {
            stamp.term.lineage = lineage_of(stamp.version, &entries);
        }
        let journal = Mutex::new(Journal::create(&dir, place, durable, stamp, &entries)?);
        watermark.raise(stamp.version)?;
        blobs.sweep(&entries.values().map(|entry| entry.blob).collect())?;
        let state = Mutex::new(Table::new(stamp.version, entries).with_floor(version_floor()));
        Ok(Self {
            dir,
            place,
            layout,
            durable,
            fleet,
            blobs,
            state,
            journal,
            watermark,
            changed: Notify::new(),
            settled: watch::Sender::new(None),
            is_sound: watch::Sender::new(false),
            lock,
        })
    }

    /// Lets another shard open the folder. Call it only once [`Self::settle`] has been dropped.
    pub fn release(&self) {
        // Waits for an append that is under way.
        let _journal = self.journal.lock().unwrap();
        self.lock.release();
    }

    pub async fn stat(&self, name: &str, version: Option<&str>) -> Result<Option<Entry>> {
        self.started().await?;
        let (since, entry) = self.state.lock().unwrap().look_up(name, version);
        self.await_settled(since, SETTLE_TIMEOUT).await?;
        Ok(entry)
    }

    /// Applies each change whose condition holds, and fails if any does not. The shard takes over
    /// the blobs.
    pub async fn change(&self, changes: Vec<Change>) -> Result<Vec<Changed>> {
        if let Err(refusal) = self.started().await {
            self.blobs.discard(changes.iter().filter_map(Change::blob));
            return Err(refusal);
        }
        let (version, outcomes) = {
            let mut state = self.state.lock().unwrap();
            let outcomes: Vec<_> = changes
                .into_iter()
                .map(|change| state.apply(change))
                .collect();
            (state.version, outcomes)
        };
        self.changed.notify_one();
        self.await_settled(version, SETTLE_TIMEOUT).await?;
        outcomes.into_iter().collect()
    }

    pub fn report_now(&self) {
        self.changed.notify_one();
    }

    pub async fn started(&self) -> Result<()> {
        self.await_settled(0, START_TIMEOUT).await
    }

    async fn await_settled(&self, version: u64, limit: Duration) -> Result<()> {
        let mut settled = self.settled.subscribe();
        let giving_up = async {
            sleep(limit).await;
            let mut is_sound = self.is_sound.subscribe();
            _ = timeout(SLOWEST_SETTLING, is_sound.wait_for(|is_sound| !is_sound)).await;
        };
        tokio::select! {
            biased;
            _ = settled.wait_for(|settled| *settled >= Some(version)) => Ok(()),
            () = giving_up => Err(Refusal::unavailable(format_args!(
                "Shard {} cannot vouch for its data.",
                self.place.shard + 1
            ))),
        }
    }

    /// Settles changes in batches, for as long as the shard lives.
    pub async fn settle(self: Arc<Self>, declare_lost: bool) {
        // The version that the index is known to hold. After any doubt the next report is a
        // complete one.
        let mut reported = None;
        let warning = Once::new();
        loop {
            let report = self.write_journal(reported).await;
            let version = report.version;
            reported = None;
            let verdict = self.send(report).await;
            self.is_sound
                .send_replace(matches!(verdict, Ok(Verdict::Accepted)));
            match verdict {
                Ok(Verdict::Accepted) => {
                    reported = Some(version);
                    self.settled.send_replace(reported);
                    self.changed.notified().await;
                }
                Ok(Verdict::SendEverything) => {}
                // Either folder may be the odd one, so neither is emptied.
                Ok(Verdict::Foreign) => {
                    warning.call_once(|| {
                        eprintln!(
                            "{} and the folder of the store that vouches for it are of different fleets, or \
                             one is an old disk from before an upgrade: \
                             start the odd one on its own --dir, or on an empty one with --declare-lost",
                            self.dir.display()
                        )
                    });
                    sleep(DISK_RETRY_PAUSE).await;
                }
                Ok(Verdict::Behind {
                    acknowledged,
                    lineage,
                }) => {
                    eprintln!(
                        "{} lacks acknowledged changes: it is at version {version}, and should be at {acknowledged}",
                        self.dir.display()
                    );
                    if !declare_lost {
                        eprintln!(
                            "this shard answers 503: restore its disk, or restart it with --declare-lost"
                        );
                        return;
                    }
                    let version = acknowledged.max(version_floor()) + LOST_DISK_GAP;
                    match self.give_up(version, lineage) {
                        Ok(()) => eprintln!("this shard is declared lost and starts empty"),
                        Err(error) => {
                            return eprintln!("cannot empty {}: {error}", self.dir.display());
                        }
                    }
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Puts the pending changes on disk, and returns what the index needs in order to catch up from
    /// `since`.
    async fn write_journal(self: &Arc<Self>, since: Option<u64>) -> Report {
        let lineage = self.journal.lock().unwrap().lineage();
        let (batch, replaced, report) = {
            let mut state = self.state.lock().unwrap();
            let batch = Arc::new(std::mem::take(&mut state.unjournaled));
            let changes = match since {
                Some(_) => batch
                    .iter()
                    .map(|(name, new)| (name.clone(), new.clone().map(|new| new.summary)))
                    .collect(),
                None => state
                    .entries()
                    .map(|(name, entry)| (name.clone(), Some(entry.summary.clone())))
                    .collect(),
            };
            let report = Report {
                shard: self.place.shard,
                lineage,
                since,
                version: state.version,
                changes,
            };
            (batch, std::mem::take(&mut state.replaced), report)
        };
        while !batch.is_empty() {
            let shard = self.clone();
            let batch = batch.clone();
            match on_disk(move || shard.append(report.version, &batch)).await {
                Ok(()) => break,
                Err(error) => eprintln!(
                    "cannot write the journal in {}: {error}",
                    self.dir.display()
                ),
            }
            self.is_sound.send_replace(false);
            sleep(DISK_RETRY_PAUSE).await;
        }
        self.blobs.discard(replaced.iter().map(|entry| entry.blob));
        report
    }

    fn append(&self, version: u64, batch: &Batch) -> std::io::Result<()> {
        let mut journal = self.journal.lock().unwrap();
        journal.append(version, batch)?;
        self.watermark.raise(version)
    }

    async fn send(&self, report: Report) -> Result<Verdict> {
        let stores = self.fleet.stores();
        let call = Call::Report(report);
        if let Some(witness) = self.layout.witness_of(self.place.shard) {
            match self.fleet.call(stores[witness], &call).await? {
                Verdict::Accepted => {}
                objection => return Ok(objection),
            }
        }
        let index = self.layout.index_of(self.place.shard);
        self.fleet.call(stores[index], &call).await
    }

    /// Drops every object: an old disk could otherwise bring back deleted or replaced ones.
    fn give_up(&self, version: u64, lineage: u64) -> std::io::Result<()> {
        let term = Term {
            lineage,
            ..Term::default()
        };
        *self.journal.lock().unwrap() = Journal::create(
            &self.dir,
            self.place,
            self.durable,
            Stamp { term, version },
            &HashMap::new(),
        )?;
        let empty = Table::new(version, HashMap::new());
        let old = std::mem::replace(&mut *self.state.lock().unwrap(), empty);
        self.blobs
            .discard(old.entries().map(|(_, entry)| entry.blob));
        Ok(())
    }
}

/// Changes count on from here, so that they outrank those that a restore has abandoned. Until its first
/// change a shard keeps its version, by which an old disk is found out.
fn version_floor() -> u64 {
    since_epoch().as_micros() as u64
}

/// A lineage for a folder that has none. Its blobs have random names, so only a copy of the folder gets
/// the same, such as a backup that is up to date.
fn lineage_of(version: u64, entries: &HashMap<String, Entry>) -> u64 {
    let names = entries
        .values()
        .map(|it| u128::from_le_bytes(it.blob.0) as u64);
    names.fold(version, u64::wrapping_add).max(1)
}
