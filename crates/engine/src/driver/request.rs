//! A command to sort: a [`JobSpec`] that has been checked, and the options of this one run.

use serde::{Deserialize, Serialize};
use skysort_core::form::Form;
use skysort_core::input::{Input, Sample, Sampled, hidden_input};
use skysort_core::names::JobId;
use skysort_core::planner::{Prefer, Problem};
use skysort_core::records::Layout;
use skysort_core::spec::JobSpec;

use super::check_lasting;
use super::output::StoredJob;
use crate::error::{ErrorKind, Result};
use crate::store::Location;
use crate::worker::list::Inputs;

/// How one run goes about a job. None of this changes the records of the result, or their order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SortOptions {
    /// The number of passes, if the planner is not to choose.
    pub passes: Option<u8>,
    /// Which of time and money the plan should spare.
    pub prefer: Prefer,
    /// The most that the job may cost, across resumes.
    pub max_dollars: Option<f64>,
    /// Whether to abandon a job that has not committed, and start afresh.
    pub restart: bool,
}

/// The latest job of an OUTPUT, if it has any. One whose record is damaged has no `id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Occupant {
    pub generation: u32,
    pub id: Option<JobId>,
}

impl Occupant {
    pub fn of(latest: Option<&StoredJob>) -> Self {
        Self {
            generation: latest.map_or(0, |it| it.generation.0),
            id: latest.and_then(StoredJob::id),
        }
    }
}

/// A sort that makes sense, as far as can be told without reading anything.
#[derive(Clone)]
pub(super) struct SortRequest {
    /// Its paths are absolute, so that it means the same in any working directory.
    pub spec: JobSpec,
    pub options: SortOptions,
    pub inputs: Inputs,
    pub output: Location,
    /// How the input divides into records. The survey will say more of a table's rows.
    pub layout: Layout,
    /// What the command found in OUTPUT, if it looked before this driver did. That is all that it may restart.
    pub found: Option<Occupant>,
}

impl SortRequest {
    pub fn new(spec: &JobSpec, options: SortOptions) -> Result<Self> {
        let refuse = |what, why| ErrorKind::Usage.error(format!("{what} {why}"));
        let locations = spec.source.inputs.iter().map(|input| input.parse());
        let locations: Result<Vec<Location>, String> = locations.collect();
        let inputs = Inputs {
            locations: locations.map_err(|why| refuse("INPUT", why))?,
            filter: spec.source.filter.clone(),
            table: spec.table_request(),
        };
        let output =
            Location::parse_output(&spec.sink.output).map_err(|why| refuse("OUTPUT", why))?;
        check_hidden(spec)?;
        let layout = spec.layout().map_err(|it| ErrorKind::Usage.error(it))?;
        check_lasting(&output)?;
        if let Some(input) = inputs.holder_of(&output) {
            return Err(ErrorKind::Usage.error(format!(
                "OUTPUT {output} is inside INPUT {input}, where it would become input"
            )));
        }
        let mut spec = spec.clone();
        spec.source.inputs = inputs.locations.iter().map(Location::to_string).collect();
        // Only the paths as they were given show what a shell may have named.
        spec.source.allow_hidden = hidden_input(&spec.source.inputs).is_some();
        spec.sink.output = output.to_string();
        spec.order.ties.unique |= !spec.order.unique_by.is_empty();
        Ok(Self {
            spec,
            options,
            inputs,
            output,
            layout,
            found: None,
        })
    }

    /// The sort of `input` as the planner takes it, given what was `sampled` of its records in `form`.
    pub fn problem(&self, input: &Input, sampled: Sampled, form: &Form) -> Problem {
        Problem {
            ratios: sampled.ratios,
            reread_share: sampled.reread_share,
            partitions: sampled.partitions,
            prefer: self.options.prefer,
            passes: self.options.passes,
            file_bytes: self.spec.sink.file_bytes,
            ties: self.spec.order.ties,
            ..Problem::new(form.layout(), input)
        }
        .in_form(form)
    }

    /// How the records are read and written, given a `sample` of them.
    pub fn form(&self, sample: &Sample) -> Form {
        sample.form(self.spec.sink.compression.unwrap_or_default())
    }
}

/// Fails if one of several INPUTs is hidden, and the user has not said that it is meant.
fn check_hidden(JobSpec { source, .. }: &JobSpec) -> Result<()> {
    match hidden_input(&source.inputs).filter(|_| !source.allow_hidden) {
        Some(hidden) => Err(ErrorKind::Input.error(format!(
            "{hidden} has a name that starts with _, as hidden copies do, and a shell's `*` may \
             have named it; leave it out of the INPUTs, or pass --allow-hidden to sort it too"
        ))),
        None => Ok(()),
    }
}
