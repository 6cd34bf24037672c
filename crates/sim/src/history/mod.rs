//! Fault histories. A seed draws a small job, a set of faults, and commands that race and die. Then
//! the faults stop, and the job must end, with a result that is right or an error that was earned.

mod aftermath;
mod busy;
mod draw;
mod judge;
mod play;

use std::ops::{Bound, Range};

use futures::future::{join, join_all};

pub use self::aftermath::{Aftermath, aftermaths};
use self::draw::Script;
use self::play::Play;
use crate::tenant::Tenant;
use crate::time::{self, sleep};
pub use crate::world::Defect;
use crate::world::{Faults, World};

/// A history in which something went wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("history {seed} failed: {}", broken.join("; "))]
pub struct Failure {
    /// What replays it.
    pub seed: u64,
    /// The checks that failed.
    pub broken: Vec<String>,
}

/// What a history came to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ending {
    /// Its length.
    pub seconds: f64,
    /// How many workers ran.
    pub invocations: u64,
    /// How many commands ran.
    pub commands: usize,
    /// How many files were first stored as a later edition, since they had left a slow name.
    pub moved_files: usize,
}

/// A kind of history. Each draws its own from a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Fixed-width records, under any of the faults.
    Plain,
    /// The same with a table for the input.
    Table,
    /// The same with many flipped bits in what is read, and many invocations delivered twice.
    Misread,
    /// A longer job, whose reported bill must also be within 5% of the true one.
    Billed,
    /// A plain history, on the 16 scratch buckets that a new deployment has.
    Scattered,
    /// A plain history, with flipped bits in many reads of the job's own records.
    Garbled,
    /// A plain history, in which some names or buckets of the intermediates die.
    Dead,
    /// A plain history of several jobs in one queue, whose tickets may be lost or unreadable.
    Queued,
    /// Many misreads, while a scratch bucket dies and comes back.
    Split,
    /// A plain history with drivers in functions, which are killed and frozen, hand over every few seconds,
    /// and get their events twice, late or never.
    Relayed,
    /// A billed history with such drivers.
    RelayedBilled,
    /// A plain history, or a table's or one with dead homes, whose files are larger than a worker's memory.
    Joined,
    /// The same, with several such files for each worker.
    Streamed,
    /// A relayed history in which the store is slow for a while, and up to four more sorts share the job.
    Slow,
    /// A plain, misread, dead or relayed history whose input has earlier results, first, last or in the middle.
    Merged,
    /// A plain, misread, dead or relayed history whose input is in order, so that its middle pass is left out.
    Ordered,
    /// A plain history in which some names wait at one overloaded server, many requests hang, or both.
    Busy,
}

impl Family {
    /// Each, with its name.
    pub const ALL: [(&str, Self); 17] = [
        ("plain", Self::Plain),
        ("table", Self::Table),
        ("misread", Self::Misread),
        ("billed", Self::Billed),
        ("scattered", Self::Scattered),
        ("garbled", Self::Garbled),
        ("dead", Self::Dead),
        ("queued", Self::Queued),
        ("split", Self::Split),
        ("relayed", Self::Relayed),
        ("relayed-billed", Self::RelayedBilled),
        ("joined", Self::Joined),
        ("streamed", Self::Streamed),
        ("slow", Self::Slow),
        ("merged", Self::Merged),
        ("ordered", Self::Ordered),
        ("busy", Self::Busy),
    ];

    /// The seeds that every run of the tests replays.
    pub fn standing_seeds(self) -> Range<u64> {
        0..match self {
            Self::Plain => 2000,
            Self::Table | Self::Queued => 100,
            Self::Misread | Self::Scattered | Self::Garbled | Self::Dead | Self::Split => 400,
            Self::Merged => 400,
            Self::Ordered => 100,
            Self::Billed => 40,
            Self::Relayed | Self::Joined | Self::Slow | Self::Busy => 200,
            Self::Streamed => 60,
            Self::RelayedBilled => 20,
        }
    }

    /// Replays the history of `seed`.
    pub fn replay(self, seed: u64) -> Result<Ending, Failure> {
        let script = match self {
            Self::Plain => Script::draw(seed),
            Self::Table => Script::draw_table(seed),
            Self::Misread => Script::draw_misread(seed),
            Self::Billed => Script::draw_billed(seed),
            Self::Scattered => Script::draw_scattered(seed),
            Self::Garbled => Script::draw_garbled(seed),
            Self::Dead => Script::draw_dead(seed),
            Self::Queued => Script::draw_queued(seed),
            Self::Split => Script::draw_split(seed),
            Self::Relayed => Script::draw(seed).relayed(seed),
            Self::RelayedBilled => Script::draw_billed(seed).relayed(seed),
            Self::Joined => Script::draw_joined(seed),
            Self::Streamed => Script::draw_streamed(seed),
            Self::Slow => Script::draw_slow(seed).relayed(seed),
            Self::Merged => Script::draw_merged(seed),
            Self::Ordered => Script::draw_ordered(seed),
            Self::Busy => Script::draw_busy(seed),
        };
        play(seed, script)
    }
}

/// Replays the history of `seed` on a store that has a `defect`.
pub fn replay_with(defect: Defect, seed: u64) -> Result<Ending, Failure> {
    let mut script = Script::draw(seed);
    script.faults.defect = Some(defect);
    play(seed, script)
}

fn play(seed: u64, script: Script) -> Result<Ending, Failure> {
    tracing::debug!(?script);
    time::run(async {
        let world = World::new(script.scenario.clone());
        let arrivals = script.scenario.arrivals();
        let plays: Vec<_> = (0..arrivals.len() as u32)
            .map(|number| Play::new(&script, Tenant::new(&world, number, true)))
            .collect();
        let runs = plays.iter().zip(arrivals).map(async |(play, job)| {
            sleep(job.at).await;
            play.run().await;
        });
        join(faults(&script, &world), join_all(runs)).await;
        join_all(plays.iter().map(Play::conclude)).await;

        let mut ending = Ending {
            seconds: world.elapsed().as_secs_f64(),
            ..Ending::default()
        };
        let mut broken = Vec::new();
        if let Some((key, _)) = world.tickets.lock().starting_at(Bound::Unbounded).next() {
            broken.push(format!("the clean-up left a ticket behind: {key}"));
        }
        for play in plays {
            ending.invocations += play.tenant.bill.lock().invocations;
            ending.commands += play.tenant.commands();
            ending.moved_files += judge::moved_files(&play.tenant);
            broken.extend(play.verdict());
        }
        if broken.is_empty() {
            Ok(ending)
        } else {
            Err(Failure { seed, broken })
        }
    })
}

/// Keeps the script's faults in force, with each of its spells in turn, and then ends them all.
async fn faults(script: &Script, world: &World) {
    world.set_faults(script.faults.clone());
    for spell in &script.spells {
        sleep(spell.wait).await;
        tracing::debug!(?spell, "a spell begins");
        world.set_faults(spell.trouble.on_top_of(&script.faults));
        sleep(spell.length).await;
        world.set_faults(script.faults.clone());
    }
    sleep(script.tail).await;
    tracing::debug!("the faults end");
    world.set_faults(Faults::from(world.conditions()));
}
