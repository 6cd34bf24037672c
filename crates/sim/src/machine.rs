//! A laptop or a function, as the network sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use skysort_engine::Location;
use skysort_engine::store::{Backend, Notify, Stores};
use skysort_local_cloud::Server;
use tokio_util::sync::CancellationToken;

use crate::link::Link;
use crate::store::{Folder, Object};
use crate::tenant::Tenant;
use crate::world::World;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Laptop,
    /// A driver in a function.
    Driver,
    Worker,
}

/// A client of the cloud, with its link.
pub struct Machine {
    pub kind: Kind,
    pub tenant: Arc<Tenant>,
    pub down: Arc<Link>,
    pub up: Arc<Link>,
    pub round_trip: Duration,
    /// The time that the store will take over its next upload, once it has the body.
    pub next_upload_latency: Mutex<Duration>,
    /// By their keys, the parts that the store loses only once this machine has read them back.
    pub lost_later: Mutex<BTreeMap<String, Object>>,
    /// By their names, the `--servers` of the objects whose records it has begun to read.
    pub servers: Mutex<BTreeMap<String, Server>>,
    /// Cancelling this kills a worker. Others have none.
    pub kill_switch: Option<CancellationToken>,
}

impl Machine {
    /// A worker whose link runs at `speed` times the usual for its `memory_bytes`.
    pub fn worker(
        tenant: &Arc<Tenant>,
        memory_bytes: u64,
        speed: f64,
        kill_switch: CancellationToken,
    ) -> Arc<Self> {
        let conditions = tenant.world.conditions();
        let link = || Arc::new(Link::new(conditions.link_of(memory_bytes) * speed));
        let down = link();
        Arc::new(Self {
            kind: Kind::Worker,
            tenant: tenant.clone(),
            up: if conditions.shared_link {
                down.clone()
            } else {
                link()
            },
            down,
            round_trip: conditions.round_trip,
            next_upload_latency: Mutex::new(tenant.world.latency()),
            lost_later: Mutex::default(),
            servers: Mutex::default(),
            kill_switch: Some(kill_switch),
        })
    }

    pub fn laptop(tenant: &Arc<Tenant>) -> Arc<Self> {
        let conditions = tenant.world.conditions();
        Self::of_command(
            Kind::Laptop,
            tenant,
            conditions.client_link,
            conditions.client_round_trip,
        )
    }

    pub fn driver(tenant: &Arc<Tenant>) -> Arc<Self> {
        let conditions = tenant.world.conditions();
        let link = conditions.functions.drivers.driver_link;
        Self::of_command(Kind::Driver, tenant, link, conditions.round_trip)
    }

    fn of_command(kind: Kind, tenant: &Arc<Tenant>, link: f64, round_trip: Duration) -> Arc<Self> {
        Arc::new(Self {
            kind,
            tenant: tenant.clone(),
            down: Arc::new(Link::new(link)),
            up: Arc::new(Link::new(link)),
            round_trip,
            next_upload_latency: Mutex::new(tenant.world.latency()),
            lost_later: Mutex::default(),
            servers: Mutex::default(),
            kill_switch: None,
        })
    }

    pub fn world(&self) -> &World {
        &self.tenant.world
    }

    /// The one of the `--servers` from which it reads the records of the object `name`, which it has opened.
    pub fn server_of(&self, name: &str) -> Option<Server> {
        self.servers.lock().get(name).cloned()
    }

    pub fn is_worker(&self) -> bool {
        self.kind == Kind::Worker
    }

    /// The engine's client of the store, over this machine's link.
    pub fn stores(self: &Arc<Self>, patience: Duration, notify: Notify) -> Stores {
        let machine = self.clone();
        let open = move |folder: &Location| -> Arc<dyn Backend> {
            let neighbour = machine.tenant.neighbour_at(&folder.to_string());
            let machine = neighbour.map_or_else(|| machine.clone(), |it| Self::driver(&it));
            Arc::new(Folder::new(machine, folder))
        };
        let seed = self.world().dice().random();
        Stores::with_backends(open, patience, notify, seed)
    }
}
