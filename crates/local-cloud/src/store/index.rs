//! The names of some of the fleet's shards, in order, as those have reported them.
//!
//! The first few stores answer listings from their indexes. The names live in memory and are
//! rebuilt from the shards after a restart. Only each shard's highest version and its lineage go to
//! disk, to expose a shard that has lost acknowledged changes.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{disk::on_disk, layout::Layout, listing};
use crate::{
    entry::Summary,
    fleet::Fleet,
    messages::{Call, Page, Query, Report, Verdict},
    refusal::{Refusal, Result},
};

/// How often an index asks the shards that it has not heard from since it started.
const GATHER_PERIOD: Duration = Duration::from_secs(1);

pub struct Index {
    /// The shards that it answers listings for.
    listed: Vec<usize>,
    /// Those whose versions it only remembers.
    witnessed: Vec<usize>,
    state: Mutex<State>,
    /// `None` on a single machine, which has nobody to expose.
    versions_file: Option<VersionsFile>,
}

/// Eight bytes for each shard's version, and then eight for each one's lineage.
struct VersionsFile {
    file: Arc<File>,
    writes: AtomicU64,
    synced_writes: tokio::sync::Mutex<u64>,
}

impl VersionsFile {
    fn write(&self, slot: usize, number: u64) -> io::Result<()> {
        self.file
            .write_all_at(&number.to_le_bytes(), slot as u64 * 8)?;
        self.writes.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Reports that wait together share one sync, or the disk would cap the fleet's rate of writes.
    async fn sync(&self) -> io::Result<()> {
        let wanted = self.writes.load(SeqCst);
        let mut synced = self.synced_writes.lock().await;
        if *synced < wanted {
            let covered = self.writes.load(SeqCst);
            let file = self.file.clone();
            on_disk(move || file.sync_data()).await?;
            *synced = covered;
        }
        Ok(())
    }
}

struct State {
    names: BTreeMap<String, (usize, Summary)>,
    shards: Vec<Progress>,
}

impl State {
    fn unheard<'a>(&self, shards: impl IntoIterator<Item = &'a usize>) -> Vec<usize> {
        let shards = shards.into_iter().copied();
        Vec::from_iter(shards.filter(|&shard| !self.shards[shard].complete))
    }
}

#[derive(Clone, Default)]
struct Progress {
    version: u64,
    /// It is 0 until one is known.
    lineage: u64,
    /// Whether `names` holds all of this shard's names at that version.
    complete: bool,
}

impl Index {
    pub fn open(dir: &Path, layout: Layout, store: usize) -> io::Result<Self> {
        let shards = layout.shards;
        let mut state = State {
            names: BTreeMap::new(),
            shards: vec![Progress::default(); shards],
        };
        let mut versions_file = None;
        if shards > 1 {
            let mut file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(dir.join("versions"))?;
            File::open(dir)?.sync_all()?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let mut numbers = bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
            for progress in &mut state.shards {
                progress.version = numbers.next().unwrap_or(0);
            }
            for progress in &mut state.shards {
                progress.lineage = numbers.next().unwrap_or(0);
            }
            versions_file = Some(VersionsFile {
                file: Arc::new(file),
                writes: 0.into(),
                synced_writes: 0.into(),
            });
        }
        Ok(Self {
            listed: layout.listed_by(store).collect(),
            witnessed: Vec::from_iter(
                (0..shards).filter(|&it| layout.witness_of(it) == Some(store)),
            ),
            state: Mutex::new(state),
            versions_file,
        })
    }

    /// Asks for reports until it has them all, since an idle shard does not notice that its index
    /// has restarted.
    pub async fn gather(self: Arc<Self>, fleet: Arc<Fleet>) {
        loop {
            let watched = self.listed.iter().chain(&self.witnessed);
            let silent = self.state.lock().unwrap().unheard(watched);
            if silent.is_empty() {
                return;
            }
            let members = silent.into_iter().map(|shard| fleet.stores()[shard]);
            let asking = join_all(members.map(|member| fleet.call::<()>(member, &Call::ReportNow)));
            _ = tokio::join!(timeout(GATHER_PERIOD, asking), sleep(GATHER_PERIOD));
        }
    }

    pub async fn receive(&self, report: Report) -> Result<Verdict> {
        let has_news = report.since != Some(report.version);
        {
            let State { names, shards } = &mut *self.state.lock().unwrap();
            let Report {
                shard,
                lineage,
                since,
                version,
                changes,
            } = report;
            let lineage_slot = shards.len() + shard;
            let progress = shards
                .get_mut(shard)
                .ok_or_else(|| Refusal::unavailable("The members' lists differ."))?;
            // An empty disk is of no fleet.
            let is_comparable =
                ![version, progress.version, lineage, progress.lineage].contains(&0);
            match since {
                _ if is_comparable && lineage != progress.lineage => return Ok(Verdict::Foreign),
                // With no lineage to go by, this folder may be the odd one, and the shard must not be emptied.
                _ if progress.lineage == 0 && (1..progress.version).contains(&version) => {
                    return Ok(Verdict::Foreign);
                }
                _ if version < progress.version => {
                    return Ok(Verdict::Behind {
                        acknowledged: progress.version,
                        lineage: progress.lineage,
                    });
                }
                Some(since) if !progress.complete || since != progress.version => {
                    return Ok(Verdict::SendEverything);
                }
                None if progress.complete => names.retain(|_, (owner, _)| *owner != shard),
                _ => {}
            }
            if has_news && let Some(file) = &self.versions_file {
                if lineage != progress.lineage {
                    file.write(lineage_slot, lineage)?;
                }
                file.write(shard, version)?;
            }
            *progress = Progress {
                version,
                lineage,
                complete: true,
            };
            for (name, summary) in changes {
                match summary {
                    Some(summary) => names.insert(name, (shard, summary)),
                    None => names.remove(&name),
                };
            }
        }
        if has_news && let Some(file) = &self.versions_file {
            file.sync().await?;
        }
        Ok(Verdict::Accepted)
    }

    pub fn list(&self, query: &Query) -> Result<Page> {
        let state = self.state.lock().unwrap();
        if let Some(shard) = state.unheard(&self.listed).first() {
            return Err(Refusal::unavailable(format_args!(
                "Shard {} has not reported its objects.",
                shard + 1
            )));
        }
        Ok(listing::page(&state.names, |(_, summary)| summary, query))
    }
}
