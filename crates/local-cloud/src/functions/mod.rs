//! The function service: Lambda's Invoke API in front, worker processes under the Runtime API
//! behind.
//!
//! A request is parsed by `api`, taken by `front` to a `launcher` with room, and run on a `worker`
//! by `invocation`. A request chooses only the event that a worker gets: the program is fixed at
//! start-up.

mod admission;
mod api;
mod faults;
mod front;
mod function;
mod invocation;
mod launcher;
mod log;
mod pace;
mod process;
mod routes;
mod runtime_api;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::Full;

pub use self::admission::ScaleUp;
use self::api::Operation;
pub use self::api::error;
use self::front::Front;
pub use self::function::Function;
use self::launcher::Launcher;
use crate::{options::Conditions, workers::Workers};

/// The running function service.
pub struct Functions {
    front: Arc<Front>,
    launcher: Arc<Launcher>,
}

impl Functions {
    /// Starts the service with `worker_program` as the function.
    pub fn start(
        conditions: &Conditions,
        worker_program: PathBuf,
        workers: Arc<Workers>,
    ) -> anyhow::Result<Self> {
        let launcher = Launcher::start(conditions, worker_program, workers.clone())?;
        Ok(Self {
            front: Arc::new(Front::new(workers, launcher.clone())),
            launcher,
        })
    }

    /// Answers a request whose signature for the service `lambda` has been checked.
    pub async fn handle(&self, request: Request<Bytes>) -> Response<Full<Bytes>> {
        let answer = match api::parse(request, &self.launcher.deployment) {
            Operation::Answered(answer) => answer,
            Operation::Invoke(invoke) => self.front.invoke(invoke).await,
            Operation::Enqueue(invoke) => {
                self.front.enqueue(invoke);
                api::empty(StatusCode::ACCEPTED)
            }
        };
        answer.map(Full::new)
    }

    /// Answers a request from another member of the fleet.
    pub async fn handle_peer(&self, request: Request<Bytes>) -> Response<Full<Bytes>> {
        self.front.accept(request).await.map(Full::new)
    }

    /// Ends every worker.
    pub async fn stop(&self) {
        self.launcher.stop().await;
    }
}

impl Drop for Functions {
    fn drop(&mut self) {
        self.launcher.halt();
    }
}
