//! The store's register of workers: their credentials, their links, and the process that holds
//! their sockets.

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::Context;

use crate::{
    annex::Annex,
    clients::FrontState,
    credentials::WORKER_KEY_PREFIX,
    fleet::Fleet,
    messages::{Order, UploadMoment},
    options::StoreFaults,
    setup::Setup,
};

type UploadHook = Box<dyn Fn(UploadMoment) -> bool + Send + Sync>;
type UploadHooks = Arc<Mutex<HashMap<String, Arc<UploadHook>>>>;

/// Gives each worker process an identity at the store.
pub struct Workers {
    setup: Setup,
    program: PathBuf,
    fleet: Arc<Fleet>,
    own: Arc<FrontState>,
    /// This process's desk, then one for each annex. Each worker holds a reference to its desk.
    desks: Mutex<Vec<Arc<Desk>>>,
    /// Counts the annexes started, and lets one enrolment at a time start one.
    annexes: tokio::sync::Mutex<usize>,
    hooks: UploadHooks,
}

/// A front that workers can be sent to.
struct Desk {
    env: BTreeMap<String, String>,
    process: Process,
}

enum Process {
    Own(Arc<FrontState>),
    Annex(Annex),
}

impl Desk {
    fn tell(&self, order: Order) {
        match &self.process {
            Process::Own(state) => state.obey(order),
            Process::Annex(annex) => annex.tell(order),
        }
    }
}

/// One worker's identity. Dropping it frees the worker's link; requests in flight go on.
pub struct WorkerPass {
    /// The `AWS_*` variables that the worker needs: credentials of its own, the region and the
    /// endpoint.
    pub env: BTreeMap<String, String>,
    /// Controls the worker's link.
    pub handle: WorkerHandle,
}

/// Controls one worker's link.
pub struct WorkerHandle {
    name: String,
    desk: Arc<Desk>,
    hooks: UploadHooks,
}

impl Workers {
    pub(crate) fn new(
        setup: Setup,
        program: PathBuf,
        fleet: Arc<Fleet>,
        own: Arc<FrontState>,
        env: BTreeMap<String, String>,
    ) -> Self {
        let desks = Mutex::new(vec![Arc::new(Desk {
            env,
            process: Process::Own(own.clone()),
        })]);
        Self {
            setup,
            program,
            fleet,
            own,
            desks,
            annexes: 0.into(),
            hooks: Arc::default(),
        }
    }

    /// The fleet that this member belongs to.
    pub(crate) fn fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    /// Registers a worker. `name` appears in the request log; it holds only letters, digits, `-`,
    /// `_` and `.`.
    pub async fn enrol(&self, name: &str, memory_bytes: u64) -> anyhow::Result<WorkerPass> {
        let desk = self.free_desk().await?;
        desk.tell(Order::Enrol(name.to_owned(), memory_bytes));
        Ok(self.pass(name, desk))
    }

    /// Registers a driver that runs in a function. It gets this process's front, since an annex does
    /// not serve Lambda.
    pub(crate) fn enrol_driver(&self, name: &str) -> anyhow::Result<WorkerPass> {
        let desk = self.desks.lock().unwrap().first().cloned();
        let desk = desk.context("the cloud is stopping")?;
        desk.tell(Order::EnrolDriver(name.to_owned()));
        Ok(self.pass(name, desk))
    }

    fn pass(&self, name: &str, desk: Arc<Desk>) -> WorkerPass {
        let access_key = format!("{WORKER_KEY_PREFIX}{name}");
        let mut env = desk.env.clone();
        env.insert(
            "AWS_SECRET_ACCESS_KEY".to_owned(),
            self.setup.secret.derive(&access_key),
        );
        env.insert("AWS_ACCESS_KEY_ID".to_owned(), access_key);
        WorkerPass {
            env,
            handle: WorkerHandle {
                name: name.to_owned(),
                desk,
                hooks: self.hooks.clone(),
            },
        }
    }

    async fn free_desk(&self) -> anyhow::Result<Arc<Desk>> {
        let mut annexes = self.annexes.lock().await;
        {
            let mut desks = self.desks.lock().unwrap();
            desks.retain(
                |desk| !matches!(&desk.process, Process::Annex(annex) if annex.has_ended()),
            );
            let seats = self.setup.options.workers_per_process.get() as usize;
            if let Some(desk) = desks.iter().find(|desk| Arc::strong_count(desk) <= seats) {
                return Ok(desk.clone());
            }
        }
        *annexes += 1;
        let (annex, env) = Annex::start(
            &self.program,
            &Setup {
                annex: *annexes,
                ..self.setup.clone()
            },
        )
        .await?;
        let desk = Arc::new(Desk {
            env,
            process: Process::Annex(annex),
        });
        let mut desks = self.desks.lock().unwrap();
        desk.tell(Order::SetFaults(Box::new(StoreFaults::clone(
            &self.own.faults(),
        ))));
        desks.push(desk.clone());
        Ok(desk)
    }

    pub(crate) fn tell_all(&self, order: &Order) {
        for desk in self.desks.lock().unwrap().iter() {
            desk.tell(order.clone());
        }
    }

    /// Returns whether the worker is being killed at this moment.
    pub(crate) fn upload_reached(&self, worker: &str, moment: UploadMoment) -> bool {
        let hook = self.hooks.lock().unwrap().get(worker).cloned();
        hook.is_some_and(|hook| hook(moment))
    }

    /// Ends the annexes.
    pub(crate) async fn stop(&self) {
        let desks = std::mem::take(&mut *self.desks.lock().unwrap());
        for desk in desks {
            if let Process::Annex(annex) = &desk.process {
                annex.stop().await;
            }
        }
    }
}

impl WorkerHandle {
    /// Divides the worker's link by `factor`; 1 restores it.
    pub fn set_slowdown(&self, factor: f64) {
        self.desk.tell(Order::Slow(self.name.clone(), factor));
    }

    /// Calls `hook` during each of the worker's uploads. If it returns true, the request ends there
    /// with no reply.
    pub fn on_upload(&self, hook: UploadHook) {
        self.hooks
            .lock()
            .unwrap()
            .insert(self.name.clone(), Arc::new(hook));
        self.desk.tell(Order::WatchUploads(self.name.clone()));
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.hooks.lock().unwrap().remove(&self.name);
        self.desk.tell(Order::Dismiss(self.name.clone()));
    }
}
