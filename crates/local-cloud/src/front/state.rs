//! What a front knows and is told while it runs: its clients' links and the current faults.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicBool, Ordering},
    },
};

use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::link::Link;
use crate::{Conditions, StoreFaults};

/// What a member tells its own front, or that of an annex.
#[derive(Deserialize, Serialize)]
pub enum Order {
    Enrol(String),
    Slow(String, f64),
    WatchUploads(String),
    Dismiss(String),
    SetFaults(Box<StoreFaults>),
}

pub struct Client {
    /// `None` for all clients that are not workers.
    pub worker: Option<String>,
    pub link: Arc<Link>,
    /// Whether the launcher wants to hear how this worker's uploads progress.
    pub watched: AtomicBool,
}

pub struct FrontState {
    pub conditions: Conditions,
    faults: RwLock<Arc<StoreFaults>>,
    workers: RwLock<HashMap<String, Arc<Client>>>,
    others: Arc<Client>,
    dice: Mutex<StdRng>,
}

impl FrontState {
    /// `name` tells this front's random draws from those of other fronts with the same seed.
    pub fn new(conditions: Conditions, name: &str) -> Self {
        let link = Arc::new(Link::new(conditions.client_link, false));
        Self {
            faults: RwLock::new(Arc::new(conditions.faults.clone())),
            workers: RwLock::default(),
            others: Arc::new(Client {
                worker: None,
                link,
                watched: false.into(),
            }),
            dice: Mutex::new(StdRng::seed_from_u64(XxHash3_64::oneshot_with_seed(
                conditions.seed,
                name.as_bytes(),
            ))),
            conditions,
        }
    }

    pub fn obey(&self, order: Order) {
        match order {
            Order::Enrol(name) => drop(
                self.workers
                    .write()
                    .unwrap()
                    .insert(name.clone(), self.new_worker(name)),
            ),
            Order::Slow(name, factor) => self.client(Some(&name)).link.set_slowdown(factor),
            Order::WatchUploads(name) => self
                .client(Some(&name))
                .watched
                .store(true, Ordering::Relaxed),
            Order::Dismiss(name) => drop(self.workers.write().unwrap().remove(&name)),
            Order::SetFaults(faults) => *self.faults.write().unwrap() = faults.into(),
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
            .unwrap_or_else(|| self.new_worker(name.to_owned()))
    }

    fn new_worker(&self, name: String) -> Arc<Client> {
        let link = Arc::new(Link::new(self.conditions.link, self.conditions.shared_link));
        Arc::new(Client {
            worker: Some(name),
            link,
            watched: false.into(),
        })
    }

    pub fn faults(&self) -> Arc<StoreFaults> {
        self.faults.read().unwrap().clone()
    }

    /// Dice for one request. The nth request to arrive always gets the same ones.
    pub fn dice(&self) -> StdRng {
        StdRng::from_rng(&mut self.dice.lock().unwrap())
    }
}
