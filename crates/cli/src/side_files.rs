//! Keeping logs and reports off the files of jobs and of their inputs.
//!
//! Every file that an option names for writing is checked here, before the command begins.
//! So is the one that `report` names by itself.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use clap::ArgMatches;
use skysort_engine::job::{
    Generation, InputFile, Job, RECORDS, Session, WORK, is_hidden, is_part, unseal,
};
use skysort_engine::result::MANIFEST;
use skysort_engine::spec::{Filter, Glob};
use skysort_engine::{Error, ErrorKind, Location};
use walkdir::WalkDir;

use crate::log;

/// The options, of all commands, that name a file to write.
const WRITTEN: [&str; 5] = ["log", "out", "report", "request_log", "invocation_log"];
/// The arguments that name a file or a folder to read.
const READ: [&str; 5] = [
    "input",
    "worker_binary",
    "other_worker",
    "fleet",
    "secret_file",
];
/// How many links in a row Linux follows.
const MOST_LINKS: usize = 40;

/// Refuses the `arguments` of a command if it would write a log or a report to a file of any job,
/// or of its own input.
pub fn check(arguments: &ArgMatches) -> Result<(), Error> {
    let mut written: Vec<_> = WRITTEN
        .iter()
        .flat_map(|id| paths(arguments, id).map(move |path| (format!("--{id}"), path)))
        .map(|(option, path)| (option.replace('_', "-"), path))
        .collect();
    // Local workers heed the variable even where --log overrides it.
    written.extend(log::file_from_environment().map(|path| (log::VARIABLE.to_owned(), path)));
    let named = Data::named_by(arguments);
    for (option, path) in written {
        if let Some(owner) = named.any_owner(&path) {
            let path = path.display();
            let message = format!("{option} {path} would write to {owner}; choose another file");
            return Err(ErrorKind::Usage.error(message));
        }
    }
    Ok(())
}

/// The same for the `path` that `report` chooses for the job in `output`.
pub fn check_chosen(path: &Path, output: &Location) -> Result<(), Error> {
    let data = Data {
        inputs: Vec::new(),
        filter: Filter::default(),
        output: Some(output.to_string().into()),
    };
    data.any_owner(path).map_or(Ok(()), |owner| {
        let path = path.display();
        let message = format!("{path} would be {owner} here; choose another file with --out");
        Err(ErrorKind::Usage.error(message))
    })
}

/// The data that a command works on. Whatever is in S3, or cannot be read, holds no file here.
struct Data {
    inputs: Vec<PathBuf>,
    filter: Filter,
    output: Option<PathBuf>,
}

impl Data {
    fn named_by(arguments: &ArgMatches) -> Self {
        let globs = |id| {
            let globs = arguments.try_get_many::<Glob>(id).ok().flatten();
            globs.into_iter().flatten().cloned().collect()
        };
        // In `sort`, all but the last of the paths under `output` are INPUTs.
        let ids = READ.into_iter().chain(["output"]);
        let mut inputs: Vec<_> = ids.flat_map(|id| paths(arguments, id)).collect();
        let output = paths(arguments, "output").next().and_then(|_| inputs.pop());
        Self {
            inputs,
            filter: Filter {
                include: globs("include"),
                exclude: globs("exclude"),
                roster: None,
            },
            output,
        }
    }

    /// What the last driver of the job in `output` was asked to sort.
    fn recorded_in(output: &Path) -> Option<Self> {
        let sessions = files_under(&output.join(RECORDS))
            .filter_map(|record| unseal::<Session>(&fs::read(record).ok()?).ok())
            .filter(|session| session.request.is_some());
        let last = sessions.max_by(|a, b| a.started_at.total_cmp(&b.started_at))?;
        let request = last.request?;
        let (inputs, filter) = request.asked.selection();
        Some(Self {
            inputs: inputs.iter().map(PathBuf::from).collect(),
            filter,
            output: None,
        })
    }

    /// Whose file `path` is, or would be once it is written, by these data or by their job's record.
    fn any_owner(&self, path: &Path) -> Option<&'static str> {
        let file = resolve(path);
        let recorded = || Self::recorded_in(self.output.as_deref()?)?.owner(&file);
        self.owner(&file).or_else(recorded)
    }

    /// The same by these data alone, for a resolved `path`.
    fn owner(&self, path: &Path) -> Option<&'static str> {
        let matcher = self.filter.matcher().ok()?;
        let is_input_of = |input: &Path, file: &Path| {
            let name = file.strip_prefix(input).map(Path::to_string_lossy);
            name.is_ok_and(|name| name.is_empty() || !is_hidden(&name) && matcher.selects(&name))
        };
        let has_alias = |folder, counts: &dyn Fn(&Path) -> bool| {
            aliases(path, folder).any(|file| counts(&file))
        };

        let output = self.output.as_deref();
        if is_of_job(path) || output.is_some_and(|output| has_alias(output, &is_of_job)) {
            return Some("a file of a job");
        }
        let is_input = self.inputs.iter().any(|input| {
            is_input_of(&resolve(input), path) || has_alias(input, &|file| is_input_of(input, file))
        });
        let mut pinned = output.into_iter().flat_map(pinned_input);
        let target = identity(path);
        let is_pinned = target.is_some() && pinned.any(|file| identity(&file) == target);
        (is_input || is_pinned).then_some("a file of the input")
    }
}

/// The values of the argument `id`, if the command has it.
fn paths<'a>(arguments: &'a ArgMatches, id: &str) -> impl Iterator<Item = PathBuf> + use<'a> {
    let values = arguments.try_get_raw(id).ok().flatten();
    values.into_iter().flatten().map(PathBuf::from)
}

/// `path` with no links or dots, if it or its folder exists. A link may lead to a file yet to be made.
fn resolve(path: &Path) -> PathBuf {
    let in_folder = || {
        let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
        let chain = std::iter::successors(std::path::absolute(path).ok(), follow);
        let path = chain.take(MOST_LINKS + 1).last()?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    let resolved = path.canonicalize().ok().or_else(in_folder);
    resolved.unwrap_or_else(|| path.to_owned())
}

/// What all the names of a regular file or a folder have in common.
fn identity(path: &Path) -> Option<(u64, u64)> {
    let file = path.metadata().ok();
    let file = file.filter(|it| it.is_file() || it.is_dir())?;
    Some((file.dev(), file.ino()))
}

/// The names that links give the resolved `path` under `folder`, or will once it is made.
fn aliases<'a>(path: &'a Path, folder: &Path) -> impl Iterator<Item = PathBuf> + use<'a> {
    let (target, parent) = (identity(path), path.parent().and_then(identity));
    files_under(folder).filter_map(move |entry| match identity(&entry) {
        None => (resolve(&entry) == path).then_some(entry),
        found if found == parent => Some(entry.join(path.file_name()?)),
        found => (found == target).then_some(entry),
    })
}

/// These include folders, and links that lead nowhere.
fn files_under(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = WalkDir::new(folder).follow_links(true).into_iter();
    entries.filter_map(|entry| match entry {
        Ok(entry) => Some(entry.into_path()),
        Err(error) => error.path().map(Path::to_owned),
    })
}

/// Whether `path` is one that a job writes. Other programs have folders called `_work` too.
fn is_of_job(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_in_job = |output: &Path| {
        let is_in = |folder| path.starts_with(output.join(folder));
        (is_in(RECORDS) || is_in(WORK)) && output.join(RECORDS).is_dir()
    };
    name.starts_with(MANIFEST) || is_part(&name) || path.ancestors().any(is_in_job)
}

/// The input files that the jobs in `output` have recorded.
fn pinned_input(output: &Path) -> impl Iterator<Item = PathBuf> {
    let of_record = move |record: PathBuf| {
        Generation::of_job(record.strip_prefix(output).ok()?.to_str()?)?;
        let job: Job = unseal(&fs::read(record).ok()?).ok()?;
        let mut files = job.files.inline().to_vec();
        for list in job.files.lists() {
            files.extend(list.decode(&fs::read(output.join(&list.name)).ok()?).ok()?);
        }
        let path = move |file: InputFile| Path::new(&job.input).join(file.path);
        Some(files.into_iter().map(path))
    };
    files_under(&output.join(RECORDS))
        .filter_map(of_record)
        .flatten()
}

#[cfg(test)]
mod tests {
    use clap::{Command, CommandFactory, ValueHint};

    use super::*;
    use crate::command::Cli;

    #[test]
    fn every_option_that_names_a_file_is_known_here() {
        let cli = Cli::command();
        let commands = cli.get_subcommands().chain([&cli]);
        for argument in commands.flat_map(Command::get_arguments) {
            let id = argument.get_id().as_str();
            let hint = argument.get_value_hint();
            let names_file = matches!(hint, ValueHint::AnyPath | ValueHint::FilePath)
                || argument.get_value_names() == Some(&["FILE".into()]);
            let is_known = [&WRITTEN[..], &READ, &["output", "dir"]]
                .concat()
                .contains(&id);
            assert!(is_known || !names_file, "{id}");
        }
    }
}
