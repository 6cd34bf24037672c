//! The [`JobSpec`] of a job that did not store one.

use serde::{Deserialize, Serialize};

use crate::form::Form;
use crate::formats::job::Job;
use crate::input::{Filter, Waivers, hidden_input};
use crate::records::Fixed;
use crate::spec::{JobSpec, SourceFormat};
use crate::table::{self, Key, KeyRequest, KeyType, Quote, Separator, Table};

/// What releases 0.4 to 0.6 stored of a request. The job's record shows the rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EarlierRequest {
    inputs: Vec<String>,
    include: Vec<String>,
    exclude: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    table: Option<table::Request>,
    #[serde(default)]
    waivers: Waivers,
}

impl EarlierRequest {
    /// The likeliest request for a `job` that stored none.
    pub fn guess(job: &Job) -> Self {
        // A job that was given one file records its folder, which may hold others.
        let input = match job.files.inline() {
            [file] if !file.path.contains('/') => format!("{}{}", job.input, file.path),
            _ => job.input.clone(),
        };
        Self {
            inputs: vec![input],
            ..Self::default()
        }
    }

    /// Its INPUTs and their filter, less any pattern that this release refuses.
    pub fn selection(&self) -> (&[String], Filter) {
        let globs = |texts: &[String]| texts.iter().flat_map(|text| text.parse()).collect();
        let (include, exclude) = (globs(&self.include), globs(&self.exclude));
        (
            &self.inputs,
            Filter {
                include,
                exclude,
                roster: None,
            },
        )
    }

    /// The spec that it amounts to, for its `job` in `output`.
    pub fn spec(&self, job: &Job, output: &str) -> JobSpec {
        let mut spec = JobSpec::new(&self.inputs, output);
        spec.source.filter = self.selection().1;
        spec.source.allow_hidden = hidden_input(&self.inputs).is_some();
        spec.source.allow_unchecked_input = self.waivers.unchecked_input;
        spec.order.ties = job.plan.ties;
        match job.form {
            Form::Fixed { fixed, compression } => self.set_fixed(&mut spec, fixed, compression),
            Form::Rows { ref table, .. } => {
                let guessed = || guess_table(table, tells_guesses(job));
                spec.set_table(self.table.clone().unwrap_or_else(guessed));
            }
        }
        spec
    }

    fn set_fixed(&self, spec: &mut JobSpec, fixed: Fixed, compression: table::Compression) {
        spec.set_layout(fixed);
        spec.source.format = self.waivers.fixed_format.then_some(SourceFormat::Fixed);
        spec.sink.compression = Some(compression).filter(|it| !it.is_none());
    }
}

/// Whether the table of `job` says which of its parts were guessed.
pub fn tells_guesses(job: &Job) -> bool {
    job.engine != "0.2.0"
}

/// What was said of a `table`. Whatever may have been a guess is left to be guessed again, since a
/// guess is watched, and a given word is not.
fn guess_table(table: &Table, tells_guesses: bool) -> table::Request {
    let is_given = |key: &Key| match tells_guesses {
        true => !table.guesses.key_types.contains(&key.name),
        // As text, no two values that differ are equal.
        false => key.key_type == KeyType::Text,
    };
    let key = |key: &Key| KeyRequest {
        name: key.name.clone(),
        key_type: is_given(key).then_some(key.key_type),
        descending: key.descending,
    };
    let dialect = table.dialect.as_ref().filter(|_| tells_guesses);
    let unusual = dialect.filter(|it| it.header.is_none() || !matches!(it.separator, ',' | '\t'));
    let quote = dialect.and_then(|it| it.quote);
    table::Request {
        format: Some(table.format),
        keys: table.keys.iter().map(key).collect(),
        to_parquet: table.output != table.format || !table.types.is_empty(),
        compression: Some(table.compression),
        separator: unusual.map(|dialect| Separator(dialect.separator as u8)),
        quote: quote.filter(|&it| it != Quote::Standard && !table.guesses.no_quoting),
        no_folder_columns: table.no_folder_columns,
        types: table.types.clone(),
        ..table::Request::default()
    }
}
