//! `skysort files`.

use clap::Args;

use crate::cat::KeyFlags;
use crate::figures;
use crate::job::Job;

const EXAMPLES: &str = "\
Examples:
  skysort files s3://lake/sorted/
  skysort files s3://lake/sorted/ --key 42

A KEY is written as for `skysort cat`. The files can hold other keys too.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Files {
    #[command(flatten)]
    keys: KeyFlags,
    /// Print the files as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    job: Job,
}

impl Files {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, output) = self.job.open()?;
        let found = client.files(&output, |it| self.keys.bounds(it)).await?;
        match self.json {
            true => figures::print_json(&found),
            false => found.files.iter().for_each(|file| println!("{file}")),
        }
        Ok(())
    }
}
