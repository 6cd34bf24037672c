//! The log of what the driver decided and why: `--log FILE` and `SKYSORT_LOG`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use clap::{Args, ValueHint};
use tokio::time::Instant;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::fmt::writer::{BoxMakeWriter, MakeWriter};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::progress::TERMINAL;

/// The variable that asks for a log.
pub const VARIABLE: &str = "SKYSORT_LOG";
/// The start of the name of each of our crates. Libraries stay silent unless they are named,
/// since the AWS SDK's events are many, and hold request headers.
const OWN_TARGETS: &str = "skysort";

/// What is logged, and the file that it goes to unless that is standard error.
static STARTED: OnceLock<(Targets, Option<Arc<File>>)> = OnceLock::new();

/// The flag that every command takes.
#[derive(Args)]
pub struct LogFlags {
    /// Append what was decided and why, with workers' errors, to this file [env: SKYSORT_LOG]
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        value_hint = ValueHint::FilePath,
        help_heading = "Log"
    )]
    log: Option<PathBuf>,
}

/// The time at the start of each line.
#[derive(Clone, Copy)]
pub enum Clock {
    /// The date and time in UTC.
    Wall,
    /// Seconds since this instant on tokio's clock, which a simulation advances.
    Virtual(Instant),
}

/// What `SKYSORT_LOG` can hold.
#[derive(Debug, PartialEq)]
enum Setting {
    /// How much to log: `debug`, or `info,skysort_core=trace`.
    Filter(Targets),
    /// Anything else is where to log, as with the flag.
    File(PathBuf),
}

impl LogFlags {
    /// Starts the log, if the flag or the variable asks for one.
    pub fn start(self, clock: Clock) -> anyhow::Result<()> {
        let (filter, file) = match Setting::from_environment() {
            None if self.log.is_none() => return Ok(()),
            None => (None, self.log),
            Some(Setting::Filter(filter)) => (Some(filter), self.log),
            Some(Setting::File(file)) => (None, self.log.or(Some(file))),
        };
        let filter =
            filter.unwrap_or_else(|| Targets::new().with_target(OWN_TARGETS, LevelFilter::DEBUG));
        let open = |path: PathBuf| {
            let file = File::options().create(true).append(true).open(&path);
            file.with_context(|| format!("cannot write the log `{}`", path.display()))
        };
        let file = file.map(open).transpose()?.map(Arc::new);
        STARTED.get_or_init(|| (filter.clone(), file));
        let lines = tracing_subscriber::fmt::layer()
            .with_timer(clock)
            .with_writer(writer())
            // A full disk must not bury the command's own messages, or stop it.
            .log_internal_errors(false);
        tracing_subscriber::registry()
            .with(filter)
            .with(lines)
            .init();
        let arguments = Vec::from_iter(std::env::args_os().skip(1).map(|it| match it.to_str() {
            Some(url) if url.contains("://") => skysort_lake::without_user(url).into(),
            _ => it,
        }));
        tracing::info!(version = env!("CARGO_PKG_VERSION"), ?arguments, "started");
        Ok(())
    }
}

/// What is logged, if anything is.
pub fn filter() -> Option<String> {
    STARTED.get().map(|(filter, _)| filter.to_string())
}

/// Adds `lines` that another machine has logged.
pub fn append(lines: &str) {
    let _ = writer().make_writer().write_all(lines.as_bytes());
}

fn writer() -> BoxMakeWriter {
    match STARTED.get().and_then(|(_, file)| file.clone()) {
        Some(file) => BoxMakeWriter::new(file),
        None => BoxMakeWriter::new(|| AboveProgress),
    }
}

/// The file that [`VARIABLE`] names, if it names one.
pub fn file_from_environment() -> Option<PathBuf> {
    match Setting::from_environment()? {
        Setting::File(file) => Some(file),
        Setting::Filter(_) => None,
    }
}

impl Setting {
    fn from_environment() -> Option<Self> {
        let value = std::env::var_os(VARIABLE).filter(|value| !value.is_empty());
        value.map(Self::parse)
    }

    fn parse(value: OsString) -> Self {
        match value.to_str().and_then(parse_filter) {
            Some(filter) => Self::Filter(filter),
            None => Self::File(value.into()),
        }
    }
}

fn parse_filter(text: &str) -> Option<Targets> {
    text.split(',').try_fold(Targets::new(), |filter, part| {
        let (target, level) = part.split_once('=').unwrap_or((OWN_TARGETS, part));
        Some(filter.with_target(target, level.parse::<LevelFilter>().ok()?))
    })
}

impl FormatTime for Clock {
    fn format_time(&self, line: &mut Writer<'_>) -> std::fmt::Result {
        match self {
            Self::Wall => SystemTime.format_time(line),
            Self::Virtual(origin) => write!(line, "{:9.3} s", origin.elapsed().as_secs_f64()),
        }
    }
}

/// Standard error, with the progress bars taken off it for each write.
struct AboveProgress;

impl Write for AboveProgress {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        TERMINAL.suspend(|| io::stderr().write(line))
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::*;

    #[test]
    fn a_bare_level_is_for_our_crates_only() {
        let filter = parse_filter("debug,hyper=warn").unwrap();
        assert!(filter.would_enable("skysort_engine::driver", &Level::DEBUG));
        assert!(!filter.would_enable("skysort_engine::driver", &Level::TRACE));
        assert!(filter.would_enable("hyper::client", &Level::WARN));
        assert!(!filter.would_enable("aws_sigv4", &Level::ERROR));
    }

    #[test]
    fn what_is_not_a_filter_is_a_file() {
        for name in ["sort.log", "/var/log/week=1/sort", "./debug"] {
            assert_eq!(Setting::parse(name.into()), Setting::File(name.into()));
        }
    }
}
