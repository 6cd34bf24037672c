//! What a front knows and is told while it runs: its clients' links and the current faults.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tokio::{sync::watch, time::Instant};
use twox_hash::XxHash3_64;

use super::{link::Link, path::Path};
use crate::{
    messages::Order,
    options::{Conditions, StoreFaults},
};

pub struct Client {
    /// `None` for all clients that run in no function.
    pub worker: Option<String>,
    /// Whether it may use Lambda, as all may but workers.
    pub may_invoke: bool,
    pub link: Arc<Link>,
    /// Whether the launcher wants to hear how this worker's uploads progress.
    pub watched: AtomicBool,
}

pub struct FrontState {
    pub conditions: Conditions,
    faults: watch::Sender<Arc<StoreFaults>>,
    /// The first Invoke since the faults were set.
    first_invoke: Mutex<Option<Instant>>,
    workers: RwLock<HashMap<String, Arc<Client>>>,
    others: Arc<Client>,
    bucket_changes: AtomicU64,
    dice: Mutex<StdRng>,
    invoke_dice: Mutex<StdRng>,
}

impl FrontState {
    /// `name` tells this front's random draws from those of other fronts with the same seed.
    pub fn new(conditions: Conditions, name: &str) -> Self {
        let link = Arc::new(Link::new(conditions.client_link, false));
        let seed = XxHash3_64::oneshot_with_seed(conditions.seed, name.as_bytes());
        Self {
            faults: watch::Sender::new(Arc::new(conditions.faults.clone())),
            first_invoke: Mutex::default(),
            workers: RwLock::default(),
            bucket_changes: 0.into(),
            others: Arc::new(Client {
                worker: None,
                may_invoke: true,
                link,
                watched: false.into(),
            }),
            dice: Mutex::new(StdRng::seed_from_u64(seed)),
            invoke_dice: Mutex::new(StdRng::seed_from_u64(!seed)),
            conditions,
        }
    }

    pub fn obey(&self, order: Order) {
        match order {
            Order::Enrol(name, memory_bytes) => {
                let worker = self.new_worker(name.clone(), self.conditions.link_of(memory_bytes));
                self.workers.write().unwrap().insert(name, worker.into());
            }
            Order::EnrolDriver(name) => {
                let link = self.conditions.functions.drivers.driver_link;
                let driver = Client {
                    may_invoke: true,
                    ..self.new_worker(name.clone(), link)
                };
                self.workers.write().unwrap().insert(name, driver.into());
            }
            Order::Slow(name, factor) => self.client(Some(&name)).link.set_slowdown(factor),
            Order::WatchUploads(name) => self
                .client(Some(&name))
                .watched
                .store(true, Ordering::Relaxed),
            Order::Dismiss(name) => drop(self.workers.write().unwrap().remove(&name)),
            Order::ForgetBuckets => drop(self.bucket_changes.fetch_add(1, Ordering::SeqCst)),
            Order::SetFaults(faults) => {
                *self.first_invoke.lock().unwrap() = None;
                self.faults.send_replace(faults.into());
            }
        }
    }

    pub fn client(&self, worker: Option<&str>) -> Arc<Client> {
        let Some(name) = worker else {
            return self.others.clone();
        };
        // A dismissed worker's last requests may still be on their way.
        self.workers
            .read()
            .unwrap()
            .get(name)
            .cloned()
            .unwrap_or_else(|| {
                self.new_worker(name.to_owned(), self.conditions.link)
                    .into()
            })
    }

    pub fn round_trip(&self, client: &Client) -> Duration {
        match client.worker {
            Some(_) => self.conditions.round_trip,
            None => self.conditions.client_round_trip,
        }
    }

    /// The path of a new connection. Other clients than workers are limited only by their link.
    pub fn path(&self, client: &Client) -> Path {
        let link = client.link.clone();
        match client.worker {
            Some(_) => Path::new(
                link,
                self.conditions.stream_rate,
                self.conditions.round_trip,
            ),
            None => Path::new(link, f64::INFINITY, Duration::ZERO),
        }
    }

    fn new_worker(&self, name: String, link_bytes_per_s: f64) -> Client {
        let link = Arc::new(Link::new(link_bytes_per_s, self.conditions.shared_link));
        Client {
            worker: Some(name),
            may_invoke: false,
            link,
            watched: false.into(),
        }
    }

    pub fn faults(&self) -> Arc<StoreFaults> {
        self.faults.borrow().clone()
    }

    pub fn bucket_changes(&self) -> u64 {
        self.bucket_changes.load(Ordering::SeqCst)
    }

    pub fn watch_faults(&self) -> watch::Receiver<Arc<StoreFaults>> {
        self.faults.subscribe()
    }

    /// Notes an Invoke, and tells whether it comes within `--role-delay` of the first.
    pub fn role_is_too_new(&self) -> bool {
        let first = *self
            .first_invoke
            .lock()
            .unwrap()
            .get_or_insert_with(Instant::now);
        first.elapsed() < self.faults().role_delay
    }

    /// Dice for one request. The nth request to arrive always gets the same ones.
    pub fn dice(&self) -> StdRng {
        StdRng::from_rng(&mut self.dice.lock().unwrap())
    }

    /// The same for one Invoke, however many store requests came before it.
    pub fn invoke_dice(&self) -> StdRng {
        StdRng::from_rng(&mut self.invoke_dice.lock().unwrap())
    }
}
