//! All that the driver takes from the world around it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use skysort_core::names::Scratch;
use skysort_core::platform::Platform;
use skysort_core::scheduler;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use super::Settings;
use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result};
use crate::http::Tuning;
use crate::invoker::{Invoker, Lambda, Processes};
use crate::store::{Location, Notify, Stores};

/// The function that `s3://` jobs run on, unless another is named.
const DEFAULT_FUNCTION: &str = "skysort";

/// The store, the workers, the calendar and the random numbers of a [`Client`](super::Client).
///
/// The driver waits with [`tokio::time`], so under a paused clock its behaviour depends on nothing
/// but this.
#[async_trait]
pub trait Environment: Send + Sync {
    /// A way to the store that holds `location`, with a new count of requests. It retries for
    /// `patience`, and tells `notify` when it has to wait.
    async fn stores(
        &self,
        location: &Location,
        patience: Duration,
        notify: Notify,
    ) -> Result<Stores>;

    /// Workers that can reach `location`, of the kind that `settings` name.
    async fn fleet(&self, location: &Location, settings: &Settings) -> Result<Fleet>;

    /// The time of day. It dates records, and no result depends on it.
    fn now(&self) -> SystemTime;

    /// The time since some fixed moment. It runs on while the machine is suspended.
    fn uptime(&self) -> Duration;

    /// A random number, from which jobs and sessions are named.
    fn random(&self) -> u64;

    /// The scheduler's settings, which only an experiment changes.
    fn tuning(&self) -> scheduler::Tuning {
        scheduler::Tuning::DEFAULT
    }

    /// Lets `task` go on while its caller computes, until it is dropped.
    fn apart(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let task = AbortOnDropHandle::new(tokio::spawn(task));
        Box::pin(async { task.await.expect("the task does not panic") })
    }

    /// Where [`stores`](Self::stores) has found S3, if it has been asked for a location there.
    fn s3_address(&self) -> Option<S3Address> {
        None
    }
}

/// What another client needs, besides credentials, to reach the same S3.
#[derive(Clone, Debug, Serialize)]
pub struct S3Address {
    /// The region that requests are signed for.
    pub region: Option<String>,
    /// The endpoint that replaces AWS's own, if one does.
    pub endpoint_url: Option<String>,
}

/// The workers of one command.
pub struct Fleet {
    /// Starts them.
    pub invoker: Arc<dyn Invoker>,
    /// Their limits and speeds.
    pub platform: Platform,
    /// The buckets that they have for intermediates.
    pub scratch: Scratch,
}

/// This machine, and the AWS account that its settings lead to.
pub(super) struct Host {
    settings: Settings,
    config: OnceCell<SdkConfig>,
}

impl Host {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            config: OnceCell::new(),
        }
    }

    /// Loaded on first use, so that work on local files needs no credentials.
    async fn config(&self) -> Result<&SdkConfig> {
        let load = || aws::load(&self.settings.aws, self.settings.patience);
        Ok(self.config.get_or_try_init(load).await?)
    }
}

#[async_trait]
impl Environment for Host {
    async fn stores(
        &self,
        location: &Location,
        patience: Duration,
        notify: Notify,
    ) -> Result<Stores> {
        Ok(match location.is_s3() {
            true => Stores::connect(self.config().await?, Tuning::default(), patience, notify),
            false => Stores::local(patience, notify),
        })
    }

    async fn fleet(&self, location: &Location, settings: &Settings) -> Result<Fleet> {
        let function = settings.function.as_deref();
        if location.is_s3() && !settings.local {
            let function = function.unwrap_or(DEFAULT_FUNCTION);
            let config = self.config().await?;
            let (lambda, platform) = Lambda::open(config, function, settings.patience).await?;
            return Ok(Fleet {
                scratch: lambda.scratch(),
                invoker: Arc::new(lambda),
                platform,
            });
        }
        if !location.is_s3() && function.is_some() {
            return Err(ErrorKind::Usage
                .error("a function needs s3:// locations, since Lambda cannot reach local files"));
        }
        let config = match location.is_s3() {
            true => Some(self.config().await?),
            false => None,
        };
        let (processes, platform) = Processes::new(settings, config)?;
        let invoker = Arc::new(processes);
        Ok(Fleet {
            invoker,
            platform,
            scratch: Scratch::default(),
        })
    }

    fn now(&self) -> SystemTime {
        SystemTime::now()
    }

    fn uptime(&self) -> Duration {
        // By each system's manual for `clock_gettime`, CLOCK_MONOTONIC counts sleep on macOS, and
        // on Linux only CLOCK_BOOTTIME does.
        #[cfg(not(target_os = "linux"))]
        let clock = ClockId::Monotonic;
        #[cfg(target_os = "linux")]
        let clock = ClockId::Boottime;
        clock_gettime(clock).try_into().expect("uptime is positive")
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn s3_address(&self) -> Option<S3Address> {
        self.config.get().map(|config| S3Address {
            region: config.region().map(ToString::to_string),
            endpoint_url: aws::endpoint_url(config, "S3"),
        })
    }
}
