//! `skysort report`: one HTML page with no scripts and nothing to fetch.
//!
//! [`page`] lays it out from the sections in the other modules, whose pictures stand on the axes of
//! [`plot`]. All text goes through `maud`, which escapes it, so a file's name is never taken for
//! markup.

mod bill;
mod charts;
mod incidents;
mod page;
mod plot;
mod stages;
#[cfg(test)]
mod tests;
mod timeline;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, ValueHint};

pub use self::page::render;
use crate::job::Job;
use crate::side_files;

const EXAMPLES: &str = "\
Examples:
  skysort report s3://lake/sorted/
  skysort report s3://lake/sorted/ --out monday.html";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Report {
    /// File to write [default: skysort-JOB.html, or standard output if that is not a terminal]
    #[arg(short, long, value_name = "FILE", value_hint = ValueHint::FilePath)]
    out: Option<PathBuf>,
    #[command(flatten)]
    job: Job,
}

impl Report {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, output) = self.job.open()?;
        let status = client.job(&output).status_with_files().await?;
        let page = render(&output, &status, false).into_string();
        let mut out = self.out;
        if out.is_none() && std::io::stdout().is_terminal() {
            let file = out.insert(format!("skysort-{}.html", status.job.id).into());
            side_files::check_chosen(file, &output)?;
        }
        match out {
            Some(file) => {
                write(&page, &file)?;
                println!("Wrote {}", file.display());
            }
            None => println!("{page}"),
        }
        Ok(())
    }
}

/// Writes the `page` of a report to `file`.
pub fn write(page: &str, file: &Path) -> anyhow::Result<()> {
    std::fs::write(file, page)
        .with_context(|| format!("cannot write the report `{}`", file.display()))
}
