//! What each command makes of a history that was cut short, and whose records were then harmed.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use futures::future::{join, select};
use rand::Rng;
use rand::seq::IndexedRandom;
use skysort_core::formats::job::Outcome;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{MANIFEST, PART, WORK};

use super::draw::Script;
use super::faults;
use super::play::Play;
use crate::laptop::Command;
use crate::store::{Content, Objects};
use crate::tenant::Tenant;
use crate::time::{self, sleep};
use crate::world::{Faults, World};

/// The kinds of object, by what their names contain. A history is cut when the first of one appears.
const KINDS: [&str; 8] = [
    ".job.json",
    ".stage-",
    WORK,
    PART,
    ".outcome.json",
    MANIFEST,
    ".sweep-",
    ".session-",
];
const COMMANDS: [&str; 5] = ["status", "cancel", "clean", "sort", "restart"];

/// What one command did.
#[derive(Debug)]
pub struct Aftermath {
    /// A checksum of the keys that it found.
    pub found: u32,
    /// Its name.
    pub command: &'static str,
    /// What it told its user.
    pub answer: String,
    /// For each kind of object, how many of those that it found are left, and whether it added any.
    pub left: BTreeMap<&'static str, (usize, bool)>,
    /// Whether it deleted a part of a job that had committed, and had lost none.
    pub is_loss: bool,
}

/// Plays the history of `seed` in part, harms its records, and gives each command its own copy of those.
pub fn aftermaths(seed: u64) -> Vec<Aftermath> {
    let script = match seed % 4 {
        0 => Script::draw_table(seed),
        1 => Script::draw_scattered(seed),
        _ => Script::draw(seed),
    };
    time::run(async {
        let world = World::new(script.scenario.clone());
        let tenant = Tenant::new(&world, 0, false);
        let kind = *KINDS[2..7]
            .choose(&mut world.dice())
            .expect("there are kinds");
        let cut = async {
            while keys(&tenant.objects.lock(), kind).is_empty() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        let play = Play::new(&script, tenant.clone());
        let history = join(faults(&script, &world), play.run());
        select(Box::pin(history), Box::pin(cut)).await;
        world.set_faults(Faults::from(world.conditions()));
        world.settle().await;
        sleep(Duration::from_secs(3600)).await;

        let is_commit = |key: &String| {
            (tenant.read(key))
                .is_some_and(|it| matches!(unseal(&it), Ok(Outcome::Committed { .. })))
        };
        let outcomes = keys(&tenant.objects.lock(), ".outcome.json");
        let has_result = outcomes.len() == 1 && is_commit(&outcomes[0]);
        let has_lost_a_part = harm(&world, &mut tenant.objects.lock());
        let before = tenant.objects.lock().clone();
        let mut aftermaths = Vec::new();
        for command in COMMANDS {
            *tenant.objects.lock() = before.clone();
            let answer = answer(Command::new(&tenant), command).await;
            world.settle().await;
            let after = tenant.objects.lock();
            let left = BTreeMap::from(KINDS.map(|kind| {
                let all = keys(&after, kind);
                let old = all.iter().filter(|key| before.get(key).is_some()).count();
                (kind, (old, all.len() > old))
            }));
            let has_deleted_a_part = left[PART].0 < keys(&before, PART).len();
            aftermaths.push(Aftermath {
                found: checksum(&before),
                command,
                answer,
                left,
                is_loss: has_result && !has_lost_a_part && has_deleted_a_part,
            });
        }
        aftermaths
    })
}

/// Deletes or damages some of the job's records, and may delete a part. Says whether it has done that.
fn harm(world: &World, objects: &mut Objects) -> bool {
    let mut has_lost_a_part = false;
    for kind in KINDS {
        let mut keys = keys(objects, kind);
        match (kind, world.dice().random_range(0..6)) {
            (PART, 0) => has_lost_a_part = keys.pop().is_some_and(|key| objects.remove(&key)),
            (PART, _) | (".job.json", 1..) | (".stage-" | WORK, 2..) | (_, 3..) => {}
            (WORK, _) | (_, 1..) => keys.iter().for_each(|key| _ = objects.remove(key)),
            _ => {
                for key in keys {
                    let mut object = objects.get(&key).expect("it was listed").clone();
                    (object.content, object.bytes) = (Content::Bytes("{rot".into()), 4);
                    object.crc32 = None;
                    objects.insert(&key, object);
                }
            }
        }
    }
    has_lost_a_part
}

async fn answer(command: Command, name: &str) -> String {
    let answer = match name {
        "status" => (command.status().await).map(|(_, status)| format!("{:?}", status.state)),
        "cancel" => command.cancel().await.map(|()| "done".to_owned()),
        "clean" => command.clean().await.map(|()| "done".to_owned()),
        _ => (command.sort(name == "restart").await).map(|it| format!("already: {}", it.already)),
    };
    answer.unwrap_or_else(|error| format!("{error:?}"))
}

/// The keys that contain `text`.
fn keys(objects: &Objects, text: &str) -> Vec<String> {
    let keys = objects.starting_at(Bound::Unbounded).map(|(key, _)| key);
    (keys.filter(|key| key.contains(text)).map(str::to_owned)).collect()
}

fn checksum(objects: &Objects) -> u32 {
    let all = objects.starting_at(Bound::Unbounded);
    crc32fast::hash(String::from_iter(all.map(|(key, _)| key)).as_bytes())
}
