//! The deployment that a command assumes where it can use none.

use std::sync::Arc;

use async_trait::async_trait;
use skysort_core::functions::worker_functions_for;
use skysort_core::names::Scratch;
use skysort_core::planner::SUGGESTED_SCRATCH_BUCKETS;
use skysort_core::platform::{MemorySizes, Platform};
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;

use super::Fleet;
use crate::error::Error;
use crate::invoker::Invoker;
use crate::invoker::offer::{DEFAULT_MEMORY_MIB, TIMEOUT_SECONDS};

/// What Lambda gives an account in each region, once it is no longer new.
const DEFAULT_QUOTA: u32 = 1000;

/// What a first `deploy` makes, in an account whose quota is the default or else enough for
/// `workers`.
pub(super) fn fleet(workers: Option<u32>) -> Fleet {
    let quota = DEFAULT_QUOTA.max(workers.unwrap_or(0));
    let memory_bytes = (DEFAULT_MEMORY_MIB as u64) << 20;
    Fleet {
        invoker: Arc::new(Nobody(Stop::Wait(
            "the deployment is only assumed".to_owned(),
        ))),
        platform: Platform {
            smaller_sizes: MemorySizes::below(memory_bytes),
            scratch_buckets: SUGGESTED_SCRATCH_BUCKETS,
            ..Platform::lambda(quota, memory_bytes, TIMEOUT_SECONDS.into())
                .on_functions(worker_functions_for(quota))
        },
        // A preview sends no request to them, so they need no true names.
        scratch: Scratch {
            prefix: "assumed".to_owned(),
            count: SUGGESTED_SCRATCH_BUCKETS,
            owner: None,
        },
    }
}

/// The same for a job that has ended. If that needs a worker after all, it stops with the `cause` of having none.
pub(super) fn for_ended_job(cause: &Error) -> Fleet {
    Fleet {
        invoker: Arc::new(Nobody(Stop::Halt(cause.to_string()))),
        scratch: Scratch::default(),
        ..fleet(None)
    }
}

/// Starts no worker, so the driver lists a large input by itself.
struct Nobody(Stop);

#[async_trait]
impl Invoker for Nobody {
    async fn invoke_sized(&self, _: u64, _: Vec<u8>) -> Result<Reply, Stop> {
        Err(self.0.clone())
    }
}
