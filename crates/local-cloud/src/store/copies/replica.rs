//! One store's replica of its group's entries, and its vote.
//!
//! No store can tell whether its disk is the one that it last wrote, so every start counts as a
//! loss of memory. The replica keeps out of everything until any lease that it may have granted has
//! run out. After that it is *current* only once a leader has sent it everything.

use std::{collections::HashMap, fs, path::PathBuf, sync::Mutex, time::Duration};

use anyhow::Context;
use tokio::time::Instant;

use crate::{
    entry::Entry,
    messages::{Stamp, Standing, Term, Update},
    refusal::{Refusal, Result},
    store::{
        disk::replace_file,
        folder_lock::FolderLock,
        journal::{Journal, Place, apply},
    },
};

/// For this long after it has granted a lease, a replica votes for nobody else.
pub const LEASE: Duration = Duration::from_secs(3);
/// A candidate that has not announced itself for this long has given up.
const ANNOUNCEMENT: Duration = Duration::from_secs(1);
const PROMISE_FILE: &str = "promise.json";

pub struct Replica {
    /// Tells this run of the store from all others.
    pub run: u64,
    dir: PathBuf,
    place: Place,
    started: Instant,
    state: Mutex<State>,
    /// Held throughout an update or a copy, while `state` stays free for votes. `None` after the
    /// release.
    contents: Mutex<Option<Contents>>,
    /// The promise that is on disk. If a restart lost it, a later leader could take an earlier term,
    /// and a disk from before then would seem the newest.
    saved_promise: Mutex<Term>,
    lock: FolderLock,
}

/// The entries that have the state's stamp.
struct Contents {
    journal: Journal,
    entries: HashMap<String, Entry>,
}

struct State {
    stamp: Stamp,
    promised: Term,
    bound_until: Instant,
    announced: Term,
    announced_until: Instant,
    is_current: bool,
}

impl Replica {
    pub fn open(dir: PathBuf, place: Place) -> anyhow::Result<Self> {
        let lock = FolderLock::take(&dir)?;
        let (stamp, entries) = Journal::replay(&dir, place)?;
        let journal = Journal::create(&dir, place, true, stamp, &entries)?;
        let promise = match dir.join(PROMISE_FILE) {
            path if path.try_exists()? => serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("{} is damaged", path.display()))?,
            _ => Term::default(),
        };
        let started = Instant::now();
        Ok(Self {
            run: rand::random(),
            state: Mutex::new(State {
                stamp,
                promised: stamp.term.max(promise),
                bound_until: started,
                announced: Term::default(),
                announced_until: started,
                is_current: false,
            }),
            contents: Mutex::new(Some(Contents { journal, entries })),
            saved_promise: Mutex::new(promise),
            dir,
            place,
            started,
            lock,
        })
    }

    /// Lets another replica open the folder.
    pub fn release(&self) {
        self.contents.lock().unwrap().take();
        self.lock.release();
    }

    pub fn standing(&self) -> Result<Standing> {
        self.check_age()?;
        Ok(self.describe(&self.state.lock().unwrap()))
    }

    pub fn stamp(&self) -> Stamp {
        self.state.lock().unwrap().stamp
    }

    /// Records the lineage in a folder that has none, for a store that gets no updates. It waits for the
    /// disk.
    pub fn adopt(&self, lineage: u64) -> Result<()> {
        let mut contents = self.contents.lock().unwrap();
        let Contents { journal, entries } = contents.as_mut().ok_or_else(out_of_step)?;
        let mut stamp = self.stamp();
        if stamp.term.lineage == 0 {
            stamp.term.lineage = lineage;
            *journal = Journal::create(&self.dir, self.place, true, stamp, entries)?;
            self.state.lock().unwrap().stamp = stamp;
        }
        Ok(())
    }

    /// It waits for any update. Nothing after the release.
    pub fn contents(&self) -> Option<(Stamp, HashMap<String, Entry>)> {
        let contents = self.contents.lock().unwrap();
        Some((self.stamp(), contents.as_ref()?.entries.clone()))
    }

    /// Notes that a candidate stands, unless one stands for a later term. It does not wait for the disk.
    pub fn hear_of(&self, term: Term) -> Result<Standing> {
        self.check_age()?;
        let mut state = self.state.lock().unwrap();
        if self.describe(&state).announced <= Some(term) && !state.stamp.is_foreign_to(term) {
            (state.announced, state.announced_until) = (term, Instant::now() + ANNOUNCEMENT);
        }
        Ok(self.describe(&state))
    }

    /// Promises to take no update of an earlier term, if it is free to. With `lease` it also binds
    /// itself to this one. A new promise waits for the disk.
    pub fn vote(&self, term: Term, lease: bool) -> Result<Standing> {
        self.check_age()?;
        let mut state = self.state.lock().unwrap();
        if term >= state.promised
            && !state.stamp.is_foreign_to(term)
            && self.describe(&state).is_free_for(term.run)
        {
            state.promised = term;
            if lease {
                state.bound_until = Instant::now() + LEASE;
            }
        }
        let standing = self.describe(&state);
        drop(state);

        let mut saved = self.saved_promise.lock().unwrap();
        if *saved < standing.promised {
            let json = serde_json::to_vec(&standing.promised).expect("a term is plain data");
            replace_file(&self.dir, PROMISE_FILE, &json)?;
            *saved = standing.promised;
        }
        Ok(standing)
    }

    /// Takes a leader's update. It waits for the disk.
    pub fn update(&self, update: Update) -> Result<()> {
        let mut contents = self.contents.lock().unwrap();
        let Contents { journal, entries } = contents.as_mut().ok_or_else(out_of_step)?;
        self.check(&self.state.lock().unwrap(), &update)?;
        let mut everything = None;
        if update.since.is_none() {
            let entries = (update.changes.iter())
                .filter_map(|(name, entry)| Some((name.clone(), entry.clone()?)))
                .collect();
            *journal = Journal::create(&self.dir, self.place, true, update.stamp, &entries)?;
            everything = Some(entries);
        } else if !update.changes.is_empty() {
            journal.append(update.stamp.version, &update.changes)?;
        }

        let mut state = self.state.lock().unwrap();
        // A vote that was given meanwhile did not show this update, so it must not be acknowledged.
        self.check(&state, &update)?;
        state.stamp = update.stamp;
        state.promised = update.stamp.term;
        state.is_current = true;
        drop(state);
        match everything {
            Some(everything) => *entries = everything,
            None => apply(entries, update.changes),
        }
        Ok(())
    }

    fn check(&self, state: &State, update: &Update) -> Result<()> {
        let Stamp { term, .. } = update.stamp;
        let follows = match update.since {
            Some(version) => state.is_current && state.stamp == Stamp { term, version },
            None => state.stamp <= update.stamp,
        };
        (follows
            && !state.stamp.is_foreign_to(term)
            && update.run == self.run
            && term >= state.promised)
            .then_some(())
            .ok_or_else(out_of_step)
    }

    /// Nobody learns its run before this, and so nobody can update it either.
    fn check_age(&self) -> Result<()> {
        (self.started.elapsed() >= LEASE)
            .then_some(())
            .ok_or_else(|| Refusal::unavailable("This store has only just started."))
    }

    fn describe(&self, state: &State) -> Standing {
        Standing {
            run: self.run,
            stamp: state.stamp,
            promised: state.promised,
            announced: (Instant::now() < state.announced_until).then_some(state.announced),
            is_bound: Instant::now() < state.bound_until,
            is_current: state.is_current,
        }
    }
}

fn out_of_step() -> Refusal {
    Refusal::unavailable("The update does not follow from what this store holds.")
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const FIRST: Term = Term {
        number: 1,
        run: 10,
        lineage: 1,
    };
    const SECOND: Term = Term {
        number: 2,
        run: 20,
        lineage: 1,
    };

    async fn open(dir: &tempfile::TempDir) -> Replica {
        let place = Place {
            shard: 0,
            shards: 3,
            groups: 1,
        };
        let replica = Replica::open(dir.path().into(), place).unwrap();
        assert!(replica.vote(SECOND, true).is_err());
        advance(LEASE).await;
        replica
    }

    fn update(run: u64, term: Term, since: Option<u64>, version: u64) -> Update {
        Update {
            run,
            since,
            stamp: Stamp { term, version },
            changes: vec![(version.to_string(), Some(Entry::delete_marker()))],
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_holds_off_rivals_and_a_vote_shuts_out_the_old_leader() {
        let dir = tempfile::tempdir().unwrap();
        let replica = open(&dir).await;
        replica.vote(FIRST, true).unwrap();
        replica.update(update(replica.run, FIRST, None, 1)).unwrap();
        assert_eq!(replica.vote(SECOND, false).unwrap().promised, FIRST);
        advance(LEASE).await;
        assert_eq!(replica.vote(SECOND, false).unwrap().promised, SECOND);
        assert_eq!(replica.vote(FIRST, true).unwrap().promised, SECOND);
        let late = update(replica.run, FIRST, Some(1), 2);
        assert!(replica.update(late).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_vote_does_not_wait_for_work_on_the_entries() {
        let dir = tempfile::tempdir().unwrap();
        let replica = open(&dir).await;
        let _working = replica.contents.lock().unwrap();
        assert_eq!(replica.vote(FIRST, true).unwrap().promised, FIRST);
    }

    #[tokio::test(start_paused = true)]
    async fn a_promise_outlasts_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let old = open(&dir).await;
        old.vote(SECOND, false).unwrap();
        old.release();
        assert_eq!(
            open(&dir).await.vote(FIRST, false).unwrap().promised,
            SECOND
        );
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_restart_only_a_whole_update_for_the_new_run_makes_it_current() {
        let dir = tempfile::tempdir().unwrap();
        let old = open(&dir).await;
        old.update(update(old.run, FIRST, None, 1)).unwrap();
        old.update(update(old.run, FIRST, Some(1), 2)).unwrap();
        old.release();

        let new = open(&dir).await;
        assert_eq!(new.contents().unwrap().1.len(), 2);
        assert!(new.update(update(old.run, FIRST, None, 3)).is_err());
        assert!(new.update(update(new.run, FIRST, Some(2), 3)).is_err());
        assert!(new.update(update(new.run, FIRST, None, 1)).is_err());
        assert!(!new.standing().unwrap().is_current);
        new.update(update(new.run, FIRST, None, 3)).unwrap();
        assert!(new.standing().unwrap().is_current);
    }
}
