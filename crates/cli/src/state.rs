//! The words for where a job stands, and for what to do about it. `status` and `report` share them.

use skysort_engine::job::{Outcome, Request};
use skysort_engine::shell::{flag, flags};
use skysort_engine::spec::JobSpec;
use skysort_engine::{CloudDrivers, Location, State, Status};

use crate::human;

/// The least memory that a local worker gets unasked.
const LEAST_DEFAULT_MIB: u64 = 64;

/// The `state` of the JSON. Until a job has a manifest, nobody can read its result.
pub fn name(state: State) -> &'static str {
    match state {
        State::Running | State::Abandoned | State::Publishing => "unfinished",
        State::Committed => "committed",
        State::Cancelled => "cancelled",
        State::Failed => "failed",
    }
}

/// The state's name, and whether a driver is at work.
pub fn label(state: State) -> &'static str {
    match state {
        State::Running => "unfinished, running",
        State::Abandoned => "unfinished, abandoned",
        _ => name(state),
    }
}

/// Why the job is in its state, unless that is plain.
pub fn explanation(status: &Status) -> Option<String> {
    let silence = status
        .silence
        .map(|it| human::seconds(it.as_secs_f64().round()));
    match (status.state, &status.outcome, silence) {
        (State::Running, ..) if status.cloud_drivers == Some(CloudDrivers::Running) => {
            Some("a driver is at work on it, in the cloud".to_owned())
        }
        (State::Running, ..) => Some("a driver is at work on it".to_owned()),
        _ if has_lost_drivers(status) => Some("all its cloud drivers are lost".to_owned()),
        (State::Abandoned, _, None) => Some("its driver has stopped".to_owned()),
        (State::Abandoned, _, Some(silence)) => {
            Some(format!("its driver was last heard from {silence} ago"))
        }
        (State::Publishing, ..) => Some(
            "its work is done, but its manifest is not stored, or a file must be made again"
                .to_owned(),
        ),
        (_, Some(Outcome::Failed(failure)), _) => Some(human::printable(&failure.error)),
        _ => None,
    }
}

/// Whether the job is unfinished only because its drivers in functions are gone.
fn has_lost_drivers(status: &Status) -> bool {
    let is_unfinished = matches!(status.state, State::Abandoned | State::Publishing);
    is_unfinished && status.cloud_drivers == Some(CloudDrivers::Lost)
}

/// How many records its result has. For a table with no result yet, that is an estimate.
pub fn records(Status { job, manifest, .. }: &Status) -> u64 {
    match manifest {
        Some(manifest) => manifest.records,
        None => job
            .form
            .layout()
            .count(job.form.layout().decoded_bytes(job.bytes())),
    }
}

/// The command that a job with no result and no driver needs.
pub struct NextStep {
    /// What it does.
    pub purpose: &'static str,
    /// Its arguments, unquoted.
    pub words: Vec<String>,
    /// A sentence to read before running it.
    pub caution: Option<String>,
}

impl NextStep {
    pub fn of(status: &Status, output: &Location) -> Option<Self> {
        if has_lost_drivers(status) && status.job.is_runnable() {
            return Some(Self {
                purpose: "To start another driver",
                words: vec!["wait".to_owned(), output.to_string()],
                caution: None,
            });
        }
        let last = status.sessions.last();
        let recorded = status.job.last_request(&status.sessions);
        let spec = recorded.and_then(|it| it.spec_in(&output.to_string()));
        // A resume would stop at that row again, or find its file changed.
        let mut errors = last
            .iter()
            .flat_map(|it| &it.attempts)
            .filter_map(|it| it.error.as_ref());
        let has_bad_row = spec
            .as_ref()
            .is_some_and(|it| it.transform.max_bad_rows.is_none())
            && errors.any(|it| it.contains("--max-bad-rows"));
        let (release, is_runnable) = (&status.job.engine, status.job.is_runnable());
        let (purpose, is_afresh) = match status.state {
            State::Running | State::Committed => return None,
            State::Abandoned if !is_runnable => ("To start afresh", true),
            State::Abandoned if has_bad_row => {
                ("To start afresh once the bad row is put right", true)
            }
            State::Abandoned | State::Publishing => ("To resume", false),
            State::Cancelled => ("To start afresh", true),
            State::Failed => ("To start afresh once that is put right", true),
        };
        let is_unfinished = matches!(status.state, State::Abandoned | State::Publishing);
        let of_release = (is_unfinished && !is_runnable).then(|| {
            format!("This job is of another release, and only skysort {release} can finish it.")
        });
        let with_release = |caution: Option<String>| {
            let sentences = [of_release, caution].into_iter().flatten();
            sentences.reduce(|first, second| format!("{first} {second}"))
        };
        let table_verb = spec.as_ref().and_then(table_command);
        // The job has its table's snapshot, which may no longer be the current one, and does not know any catalog.
        if table_verb == Some("sort") && !is_afresh {
            let caution = recorded.and_then(|it| it.max_dollars).map(|dollars| {
                format!(
                    "The last run had --max-cost {dollars}. So has this, unless you give another."
                )
            });
            return Some(Self {
                purpose,
                words: vec!["resume".to_owned(), output.to_string()],
                caution: with_release(caution),
            });
        }
        let Some(spec) = spec.filter(|_| table_verb.is_none()) else {
            let (verb, cause) = match table_verb {
                Some(verb) => (verb, "This job is for an Iceberg table"),
                None => ("sort", "This job does not record its options"),
            };
            let words = [verb].into_iter().chain(is_afresh.then_some("--restart"));
            return Some(Self {
                purpose,
                words: words.map(str::to_owned).collect(),
                caution: with_release(Some(format!(
                    "{cause}, so give `{verb}` all the arguments that it had."
                ))),
            });
        };
        let mut words = sort_words(&spec, recorded);
        let limits = last.and_then(|session| session.limits);
        let is_local = !output.is_s3() || limits.is_some_and(|limits| !limits.on_lambda);
        if output.is_s3() && is_local {
            words.push("--local".to_owned());
        }
        let planned_mib = status.job.plan.most_memory_bytes().div_ceil(1 << 20);
        if is_afresh {
            words.push("--restart".to_owned());
        } else if is_local && planned_mib > LEAST_DEFAULT_MIB {
            words.extend(flag("--memory", format!("{planned_mib}MiB")));
        }
        // The old limit may be what stopped the job, and would then stop it again.
        let caution = recorded.and_then(|it| it.max_dollars).map(|dollars| {
            format!("The last run had --max-cost {dollars}. This has no limit unless you add one.")
        });
        let set_aside = "To set bad rows aside instead, and do no work again, pass --max-bad-rows N in place of --restart.";
        let caution = with_release(caution.or(has_bad_row.then(|| set_aside.to_owned())));
        Some(Self {
            purpose,
            words,
            caution,
        })
    }
}

/// The command that asks for `spec`, if that reads or writes an Iceberg table.
fn table_command(spec: &JobSpec) -> Option<&'static str> {
    match spec.sink.target.as_ref()?.is_source {
        true => skysort_lake::rewriting_command(spec).or(Some("sort")),
        false => Some("append"),
    }
}

/// The `sort` that asks for `spec`, on the workers of `request`.
fn sort_words(spec: &JobSpec, request: Option<&Request>) -> Vec<String> {
    let mut words = vec!["sort".to_owned()];
    words.extend(
        spec.source
            .inputs
            .iter()
            .chain([&spec.sink.output])
            .cloned(),
    );
    words.extend(flags(
        "--function",
        request.and_then(|it| it.function.as_ref()),
    ));
    words.extend(flags("--workers", request.and_then(|it| it.workers)));
    words.extend(spec.options());
    words
}
