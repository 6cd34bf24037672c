//! Running a script's commands on one job, and checking what they tell their user.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use skysort_core::cost::{Bill, Usage};
use skysort_core::formats::job::Outcome;
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{Generation, MANIFEST, PART, SUCCESS, WORK};
use skysort_engine::{Error, Result, Sorted};

use super::draw::{Action, Mishap, Script, Turn};
use super::judge::Judge;
use crate::laptop::Command;
use crate::records::Flaws;
use crate::store::Content;
use crate::tenant::{Event, Tenant};
use crate::time::{sleep, within};

const HOUR: Duration = Duration::from_secs(3600);
/// A command must end within this long: an hour's sleep, the spells, and then some timeouts.
const DEADLINE: Duration = Duration::from_secs(3 * 3600);

const BILL_TOLERANCE: f64 = 0.05;
const ROUNDING: f64 = 0.005;

/// One job's part in a history.
pub struct Play<'a> {
    script: &'a Script,
    pub tenant: Arc<Tenant>,
    input_version: AtomicU8,
    /// Whether a `cancel` or a restart has begun while a part may have been missing.
    may_be_cancelled: AtomicBool,
    /// What the command that finished the job said it had used, and when.
    reported: OnceLock<(Bill, Duration)>,
    broken: Mutex<BTreeSet<String>>,
}

impl<'a> Play<'a> {
    pub fn new(script: &'a Script, tenant: Arc<Tenant>) -> Self {
        Self {
            script,
            tenant,
            input_version: AtomicU8::new(0),
            may_be_cancelled: AtomicBool::new(false),
            reported: OnceLock::new(),
            broken: Mutex::default(),
        }
    }

    /// Runs all the script's laptops to their ends.
    pub async fn run(&self) {
        let laptop = async |turns: &Vec<Turn>| {
            for &turn in turns {
                sleep(turn.wait).await;
                self.take(turn).await;
            }
        };
        join_all(self.script.laptops.iter().map(laptop)).await;
    }

    /// With the faults over, any drivers in functions must end by themselves. The same
    /// command must finish the job, or a restart must if the job is
    /// over. Then `clean` must leave nothing but the result.
    pub async fn conclude(&self) {
        self.await_drivers().await;
        let mut result = self.act(&self.command(), Action::Sort).await;
        if is_final(&result) {
            result = self.act(&self.command(), Action::Restart).await;
        }
        // A job that has all its parts, but no longer its input, leaves them for the user to delete.
        let is_kept = |error: &Error| error.to_string().contains("too late to give up");
        if self.script.has(Action::ReplaceInput) && result.as_ref().is_err_and(is_kept) {
            if self.has_all_parts() == Some(false) {
                self.fail("a job that lacked a part could not be given up".to_owned());
            }
            self.tenant.lose_parts(usize::MAX);
            result = self.act(&self.command(), Action::Restart).await;
        }
        // A committed result stays, even if its input has changed since.
        let is_outdated = self.script.has(Action::ReplaceInput) && is_final(&result);
        if let (Err(error), false) = (result, is_outdated) {
            self.fail(format!(
                "the job did not finish once the faults had stopped: {error}"
            ));
        }
        self.await_drivers().await;
        // A worker that is killed between a late write and its look at the outcome leaves that
        // write for `clean`. So does one whose hedged write lands after it has ended.
        self.tenant.world.settle().await;
        self.check_later_bill().await;
        if let Err(error) = self.act(&self.command(), Action::Clean).await {
            self.fail(format!("the clean-up failed: {error}"));
        }
        let Some(manifest) = self.manifest() else {
            return self.fail("there is no result".to_owned());
        };
        let is_listed = |key: &str| manifest.files.iter().any(|file| key.ends_with(&file.path));
        let is_own_part = |key: &str| key.contains(PART) && !key.starts_with(&self.tenant.input());
        let is_litter = |key: &&str| key.contains(WORK) || is_own_part(key) && !is_listed(key);
        let objects = self.tenant.objects.lock();
        let mut keys = objects.starting_at(Bound::Unbounded).map(|(key, _)| key);
        if let Some(key) = keys.find(is_litter) {
            self.fail(format!("the clean-up left objects behind: {key}"));
        }
        if let Some(key) = self.tenant.uploads.lock().open.values().next() {
            self.fail(format!("the clean-up left an upload open: {key}"));
        }
    }

    /// All the promises that were broken.
    pub fn verdict(self) -> BTreeSet<String> {
        if let Some(reported) = self.reported.get().filter(|_| self.script.judges_bill) {
            self.check_bill(reported);
        }
        let outcome = self.tenant.output() + &Generation(1).outcome();
        let outcome = self.tenant.read(&outcome).and_then(|it| unseal(&it).ok());
        if outcome == Some(Outcome::Cancelled) && !self.may_be_cancelled.load(Ordering::Relaxed) {
            self.fail("a job that had all its parts was cancelled".to_owned());
        }
        let mut broken = self.broken.into_inner();
        broken.extend(Judge::verdict(&self.tenant).into_iter().map(str::to_owned));
        broken
    }

    /// Nothing else can be judged of a history whose drivers go on for ever.
    async fn await_drivers(&self) {
        let ended = within(DEADLINE, self.tenant.await_drivers()).await;
        let seed = self.script.scenario.conditions.seed;
        assert!(
            ended.is_some(),
            "a relay never ended, in the cloud with seed {seed}"
        );
    }

    fn command(&self) -> Command {
        Command::new(&self.tenant)
    }

    fn fail(&self, broken: String) {
        tracing::warn!(broken);
        self.broken.lock().insert(broken);
    }

    async fn take(&self, turn: Turn) {
        let command = self.command();
        let mut run = pin!(self.act(&command, turn.action));
        if let Some((mishap, after)) = turn.mishap {
            if within(after, &mut run).await.is_some() {
                return;
            }
            tracing::debug!(?mishap, "a command is struck");
            match mishap {
                Mishap::Killed => return,
                Mishap::Interrupted => command.interrupt(),
                Mishap::SleepsForAnHour => sleep(HOUR).await,
            }
        }
        // `act` has judged the result.
        let _ = run.await;
    }

    async fn act(&self, command: &Command, action: Action) -> Result<()> {
        tracing::debug!(?action, "a command begins");
        if matches!(action, Action::Cancel | Action::Restart) && self.has_all_parts() != Some(true)
        {
            self.may_be_cancelled.store(true, Ordering::Relaxed);
        }
        let run = async {
            match action {
                Action::Sort | Action::Restart => {
                    let result = command.sort(action == Action::Restart).await;
                    self.check_sort(&result);
                    result.map(drop)
                }
                Action::Detach => command.detach().await,
                // It may find no job, or one that is stopped, and neither is the job's failure.
                Action::Wait => command.wait().await.map(|it| self.check_sort(&Ok(it))),
                Action::Cancel => command.cancel().await,
                Action::Clean => command.clean().await,
                Action::ReplaceInput => {
                    let version = self.input_version.fetch_add(1, Ordering::Relaxed) + 1;
                    self.tenant.write_input(version);
                    Ok(())
                }
            }
        };
        let result = within(DEADLINE, run).await.unwrap_or_else(|| {
            self.fail("a command never ended".to_owned());
            Ok(())
        });
        tracing::debug!(?action, ?result, "a command ends");
        result
    }

    fn check_sort(&self, result: &Result<Sorted>) {
        match result {
            Ok(sorted) if self.manifest().map(Into::into).as_ref() != Some(&sorted.manifest) => {
                self.fail("success was reported without the job's manifest".to_owned())
            }
            Ok(_)
                if self
                    .tenant
                    .read(&(self.tenant.output() + SUCCESS))
                    .is_none() =>
            {
                self.fail("success was reported without its marker".to_owned())
            }
            Err(error) if is_final(result) && !self.may_fail_for_good() => self.fail(format!(
                "a job failed for good, after faults that it should survive: {error}"
            )),
            Ok(sorted) => drop(
                self.reported
                    .get_or_init(|| (sorted.bill, self.tenant.world.elapsed())),
            ),
            Err(_) => {}
        }
    }

    fn check_bill(&self, (reported, at): &(Bill, Duration)) {
        let word = if reported.is_estimate {
            "estimated"
        } else {
            "reported as counted"
        };
        let (said, used) = (
            reported.usage.gb_seconds,
            self.tenant.bill.lock().gb_seconds,
        );
        let least = said - reported.below.gb_seconds;
        let most = said + reported.above.gb_seconds;
        // The bill leaves out the time that functions take to start.
        if least > used * (1.0 + ROUNDING) || most < (1.0 - BILL_TOLERANCE) * used {
            self.fail(format!(
                "the range was {least:.0} to {most:.0} GB-seconds, but {used:.0} were used"
            ));
        }
        // Nothing tells a function that has not woken from one that was killed, so only the range has it.
        let freezes = self.tenant.freezes.lock();
        let untold = freezes
            .iter()
            .filter(|(_, wakes_at)| reported.is_estimate && wakes_at > at);
        let untold_gb_seconds = untold.map(|(gb_seconds, _)| gb_seconds).sum();
        let mut foreseeable = *self.tenant.bill.lock();
        foreseeable.gb_seconds -= self.unforeseeable_gb_seconds(reported, *at);
        let check = |what, untold: f64, figure: fn(&Usage) -> f64| {
            let (said, used) = (figure(&reported.usage), figure(&foreseeable));
            if said < (1.0 - BILL_TOLERANCE) * (used - untold)
                || said > (1.0 + BILL_TOLERANCE) * used
            {
                self.fail(format!(
                    "{said:.0} {what} were {word}, but {used:.0} were used"
                ));
            }
        };
        check("GB-seconds", untold_gb_seconds, |usage| usage.gb_seconds);
        check("reads", 0.0, |usage| usage.requests.get as f64);
        check("writes and listings", 0.0, |usage| {
            (usage.requests.put + usage.requests.list) as f64
        });
    }

    /// The freezes of workers, if none had ended `at` the time of an estimated `bill`. Up to then the history is
    /// the same as one whose workers have vanished, so those freezes are asked of a later `status` instead.
    fn unforeseeable_gb_seconds(&self, bill: &Bill, at: Duration) -> f64 {
        let thaws = self.tenant.thaws.lock();
        match bill.is_estimate && thaws.iter().all(|(_, wakes_at)| *wakes_at > at) {
            true => thaws.iter().map(|(gb_seconds, _)| gb_seconds).sum(),
            false => 0.0,
        }
    }

    /// Once every function has ended, `status` must be true, with the freezes that the sort could not foresee.
    async fn check_later_bill(&self) {
        if self.script.judges_bill && self.reported.get().is_some() {
            match self.command().status().await {
                Ok((_, status)) => self.check_bill(&(status.bill, self.tenant.world.elapsed())),
                Err(error) => self.fail(format!("the status failed: {error}")),
            }
        }
    }

    fn may_fail_for_good(&self) -> bool {
        let meddling = [Action::Restart, Action::Cancel, Action::ReplaceInput];
        let is_garbled = |event: &Event| match event {
            Event::Stored { object, .. } => matches!(object.content,
                Content::Made(marker) if marker.flaws.has(Flaws::GARBLED)),
            _ => false,
        };
        meddling.into_iter().any(|action| self.script.has(action))
            || self.tenant.log().iter().any(is_garbled)
    }

    /// Whether the parts are as large as the input. That shows nothing of a table or a compressed result.
    fn has_all_parts(&self) -> Option<bool> {
        let (scenario, data) = (&self.script.scenario, &self.tenant.data);
        let stored: u64 = self.tenant.parts().iter().map(|(_, bytes)| bytes).sum();
        let input = (0..data.files()).map(|file| data.file_bytes(file)).sum();
        (scenario.table.is_none() && scenario.compression.is_none()).then_some(stored >= input)
    }

    /// The manifest that is in the store.
    fn manifest(&self) -> Option<Manifest> {
        Manifest::decode(&self.tenant.read(&(self.tenant.output() + MANIFEST))?).ok()
    }
}

/// Whether a command says that running it again will not help.
fn is_final<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| !error.is_resumable())
}
