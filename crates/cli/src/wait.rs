//! `skysort wait`.

use clap::Args;

use crate::advice::Adviser;
use crate::job::Job;
use crate::sort;

const EXAMPLES: &str = "\
Examples:
  skysort sort s3://lake/raw/ s3://lake/sorted/ --by user_id --detach
  skysort wait s3://lake/sorted/ --json

It ends as the job's `sort` would. If every cloud driver is lost, it starts another. Ctrl-C leaves the job running.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Wait {
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    job: Job,
}

impl Wait {
    pub async fn run(self, adviser: &Adviser<'_>) -> anyhow::Result<()> {
        let (client, output, display) = self.job.open_with_display()?;
        sort::watch(client.wait(&output), &display, adviser, &output, self.json).await
    }
}
