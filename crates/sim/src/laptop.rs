//! The engine's driver on a laptop, with its link between it and the cloud.

#[cfg(test)]
mod relay_tests;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::records::Layout;
use skysort_core::spec::JobSpec;
use skysort_engine::{Client, Location, Result, Settings, SortOptions, Sorted, Status};
use tokio_util::sync::CancellationToken;

use crate::environment::Surroundings;
use crate::machine::Machine;
use crate::tenant::{Event, Tenant};
use crate::time::{sleep, within};

/// One run of the program. Dropping it kills it.
pub struct Command {
    laptop: Surroundings,
    client: Client,
    interrupt: CancellationToken,
    planned: Arc<Mutex<Option<(Plan, Forecast)>>>,
    /// Its `--max-cost`.
    pub max_dollars: Option<f64>,
}

impl Command {
    pub fn new(tenant: &Arc<Tenant>) -> Self {
        Self::with(tenant, |_| {})
    }

    /// One with a `change` to the scenario's settings.
    pub fn with(tenant: &Arc<Tenant>, change: impl FnOnce(&mut Settings)) -> Self {
        let scenario = &tenant.world.scenario;
        let laptop = Surroundings::new(Machine::laptop(tenant));
        let mut settings = Settings {
            driver: scenario.driver,
            workers: scenario.workers,
            link_bytes_per_s: scenario.worker_link,
            ..Settings::default()
        };
        change(&mut settings);
        let planned = Arc::new(Mutex::new(None));
        let first_plan = planned.clone();
        let observer = move |event| {
            if let skysort_engine::Event::Planned { plan, forecast, .. } = event {
                tracing::info!(?plan, ?forecast, "planned");
                first_plan.lock().get_or_insert((*plan, forecast));
            }
        };
        let interrupt = CancellationToken::new();
        Self {
            client: Client::new(settings, observer, interrupt.clone())
                .with_environment(Arc::new(laptop.clone())),
            laptop,
            interrupt,
            planned,
            max_dollars: None,
        }
    }

    pub async fn sort(&self, restart: bool) -> Result<Sorted> {
        let (spec, options) = self.request(restart);
        Box::pin(self.client.sort(&spec, options)).await
    }

    /// Sorts from the time `at`. If the laptop is `gone_after` some time, it sleeps from then until
    /// nothing runs in the cloud, and gives nothing if the job has not finished without it.
    pub async fn sort_at(
        &self,
        at: Duration,
        gone_after: Option<Duration>,
    ) -> Option<Result<Sorted>> {
        sleep(at).await;
        let mut sort = pin!(self.sort(false));
        let Some(gone_after) = gone_after else {
            return Some(sort.await);
        };
        if let Some(result) = within(gone_after, &mut sort).await {
            return Some(result);
        }
        self.tenant().await_drivers().await;
        let seconds = (self.tenant().committed_at()? - at).as_secs_f64();
        Some(sort.await.map(|sorted| Sorted { seconds, ..sorted }))
    }

    pub async fn detach(&self) -> Result<()> {
        let (spec, options) = self.request(false);
        Box::pin(self.client.detach(&spec, options)).await
    }

    #[cfg(test)]
    pub async fn resume(&self) -> Result<Sorted> {
        Box::pin(self.client.resume(&self.output(), self.max_dollars)).await
    }

    pub async fn wait(&self) -> Result<Sorted> {
        self.client.wait(&self.output()).await
    }

    /// The bytes that have crossed its link, both ways together.
    pub fn traffic(&self) -> u64 {
        self.laptop.machine.up.carried() + self.laptop.machine.down.carried()
    }

    fn request(&self, restart: bool) -> (JobSpec, SortOptions) {
        let tenant = self.tenant();
        let scenario = &tenant.world.scenario;
        let mut spec = JobSpec::new([location(&tenant.input())], self.output());
        match (scenario.table, scenario.layout) {
            (Some(clicks), _) => spec.set_table(clicks.request()),
            (None, Layout::Fixed(fixed)) => {
                spec.set_layout(fixed);
                spec.sink.compression = Some(scenario.compression);
            }
            (None, Layout::Rows { .. }) => unreachable!("only a table has rows"),
        }
        spec.sink.file_bytes = scenario.file_bytes;
        let options = SortOptions {
            passes: scenario.passes,
            prefer: scenario.prefer,
            restart,
            max_dollars: self.max_dollars,
        };
        (spec, options)
    }

    pub async fn cancel(&self) -> Result<()> {
        self.client.job(&self.output()).cancel().await.map(drop)
    }

    pub async fn clean(&self) -> Result<()> {
        self.client.job(&self.output()).clean().await.map(drop)
    }

    pub async fn status(&self) -> Result<(Location, Status)> {
        let output = self.output();
        let status = self.client.job(&output).status_with_files().await?;
        Ok((output, status))
    }

    /// What `status` shows, and how long it takes.
    #[cfg(test)]
    pub async fn brief_status(&self) -> (Status, Duration) {
        let began = tokio::time::Instant::now();
        let status = self.client.job(&self.output()).brief_status().await;
        (status.unwrap(), began.elapsed())
    }

    /// Presses Ctrl-C.
    pub fn interrupt(&self) {
        self.interrupt.cancel();
    }

    /// The plan that it showed, and its forecast.
    pub fn plan(&self) -> Option<(Plan, Forecast)> {
        self.planned.lock().clone()
    }

    fn tenant(&self) -> &Tenant {
        &self.laptop.machine.tenant
    }

    fn output(&self) -> Location {
        location(&self.tenant().output())
    }
}

impl Drop for Command {
    fn drop(&mut self) {
        self.tenant()
            .note(|| Event::CommandEnded(self.laptop.command));
    }
}

fn location(key: &str) -> Location {
    format!("s3://{key}")
        .parse()
        .expect("a key with its bucket is a location")
}
