//! Clients that read, list and conditionally write a few keys through every member, and record it.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{task::JoinSet, time::sleep};

use super::{
    history::{self, Event, Outcome, Value},
    rig::Rig,
};
use crate::{
    fleet::eventually,
    support::{Bucket, code},
};

const KEYS: [&str; 4] = ["a", "b", "c", "d"];
/// An object's length tells its value, so that a listing shows it too.
const MAX_WRITERS: usize = 32;
const CLIENTS_PER_MEMBER: usize = 3;
/// A client leaves a request after this long, so that some are always on their way.
const IMPATIENCE: Duration = Duration::from_secs(2);

pub struct Clients {
    log: Arc<Log>,
    _tasks: JoinSet<()>,
}

struct Log {
    start: Instant,
    events: Mutex<[Vec<Event>; KEYS.len()]>,
}

impl Clients {
    pub fn start(rig: &Rig) -> Self {
        let log = Arc::new(Log {
            start: Instant::now(),
            events: Mutex::default(),
        });
        let writers = 0..(rig.stores + 1) * CLIENTS_PER_MEMBER;
        assert!(writers.len() <= MAX_WRITERS);
        let client = |writer| Client {
            bucket: rig.through(writer / CLIENTS_PER_MEMBER),
            log: log.clone(),
            known: Default::default(),
            writer,
        };
        Self {
            _tasks: writers.map(|writer| client(writer).run()).collect(),
            log,
        }
    }

    /// Waits until every key has been written, read and listed by requests that are not yet sent.
    pub async fn carry_on(&self, after: &str) {
        let from = self.log.now();
        let has_all = |events: &Vec<Event>| {
            [Outcome::Written, Outcome::Read, Outcome::Listed]
                .iter()
                .all(|outcome| {
                    (events.iter()).any(|event| event.outcome == *outcome && event.began > from)
                })
        };
        eventually(async || self.log.events.lock().unwrap().iter().all(has_all)).await;
        println!(
            "{after}: went on within {} ms",
            (self.log.now() - from) / 1000
        );
    }

    pub fn check(self) {
        for (key, events) in KEYS.iter().zip(&*self.log.events.lock().unwrap()) {
            println!("{key}: {} events", events.len());
            assert_eq!(history::check(events), Ok(()), "key {key}");
        }
    }
}

impl Log {
    fn now(&self) -> u128 {
        self.start.elapsed().as_micros()
    }

    /// Returns the event's place.
    fn add(&self, key: usize, began: u128, value: Value, outcome: Outcome) -> usize {
        let ended = self.now();
        let events = &mut self.events.lock().unwrap()[key];
        events.push(Event {
            began,
            ended,
            value,
            outcome,
        });
        events.len() - 1
    }
}

struct Client {
    bucket: Bucket,
    log: Arc<Log>,
    writer: usize,
    /// The last generation of each key that it saw, and its ETag.
    known: [(usize, Option<String>); KEYS.len()],
}

impl Client {
    async fn run(mut self) {
        let mut dice = StdRng::seed_from_u64(self.writer as u64);
        loop {
            let key = dice.random_range(0..KEYS.len());
            // One client of each member only looks, so that stuck writes do not keep it from that.
            let writes = !self.writer.is_multiple_of(CLIENTS_PER_MEMBER);
            let lists = dice.random_bool(0.3);
            let turn = async {
                match lists {
                    true => self.list().await,
                    false => self.read(key).await,
                }
                if writes {
                    self.write(key).await;
                }
            };
            _ = tokio::time::timeout(IMPATIENCE, turn).await;
            sleep(Duration::from_millis(dice.random_range(0..100))).await;
        }
    }

    async fn read(&mut self, key: usize) {
        let began = self.log.now();
        match self.bucket.get(KEYS[key]).send().await {
            Ok(object) => {
                if let Ok(body) = object.body.collect().await {
                    self.saw(key, began, body.to_vec().len(), object.e_tag, Outcome::Read);
                }
            }
            refusal => {
                if code(refusal) == "NoSuchKey" {
                    self.saw(key, began, 0, None, Outcome::Read);
                }
            }
        }
    }

    async fn list(&mut self) {
        let began = self.log.now();
        let Ok(page) = self.bucket.s3.list_objects_v2().bucket("data").send().await else {
            return;
        };
        for (key, name) in KEYS.into_iter().enumerate() {
            let object = page
                .contents()
                .iter()
                .find(|object| object.key() == Some(name));
            let bytes = object.map_or(0, |object| object.size.unwrap() as usize);
            let etag = object.and_then(|object| object.e_tag.clone());
            self.saw(key, began, bytes, etag, Outcome::Listed);
        }
    }

    fn saw(&mut self, key: usize, began: u128, bytes: usize, etag: Option<String>, how: Outcome) {
        let (generation, writer) = (bytes / MAX_WRITERS, bytes % MAX_WRITERS);
        self.log.add(key, began, Value { generation, writer }, how);
        self.known[key] = (generation, etag);
    }

    async fn write(&self, key: usize) {
        let (seen, etag) = &self.known[key];
        let (generation, writer) = (seen + 1, self.writer);
        let put = (self.bucket).put(KEYS[key], vec![0; generation * MAX_WRITERS + writer]);
        let put = match etag {
            Some(etag) => put.if_match(etag),
            None => put.if_none_match("*"),
        };
        let value = Value { generation, writer };
        let place = (self.log).add(key, self.log.now(), value, Outcome::Unanswered);
        let outcome = match &*code(put.send().await) {
            "ok" => Outcome::Written,
            "PreconditionFailed" => Outcome::Refused,
            // The key that this client saw is gone, which counts as a reading of that.
            "NoSuchKey" => {
                let began = self.log.events.lock().unwrap()[key][place].began;
                self.log.add(key, began, Value::default(), Outcome::Read);
                return;
            }
            _ => return,
        };
        let event = &mut self.log.events.lock().unwrap()[key][place];
        (event.ended, event.outcome) = (self.log.now(), outcome);
    }
}
