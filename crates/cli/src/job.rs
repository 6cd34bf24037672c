//! The arguments that name a job, and the commands that need no others: `cancel` and `clean`.

use clap::{Args, ValueHint};
use skysort_engine::job::Outcome;
use skysort_engine::{Client, ErrorKind, Location};

use crate::flags::{AccessFlags, WorkerFlags};
use crate::human;
use crate::progress::{Display, Work};

#[derive(Args)]
pub struct Job {
    /// The OUTPUT of a sort
    #[arg(value_hint = ValueHint::DirPath)]
    output: Location,
    #[command(flatten)]
    access: AccessFlags,
}

impl Job {
    /// A client that can reach the job, and where the job is.
    pub fn open(self) -> std::io::Result<(Client, Location)> {
        let (client, output, _) = self.open_with_display()?;
        Ok((client, output))
    }

    /// The same, and what shows that client's events.
    pub fn open_with_display(self) -> std::io::Result<(Client, Location, Display)> {
        let display = Display::new(Work::Sort, &self.output);
        let client = self
            .access
            .client(WorkerFlags::default(), display.clone())?;
        Ok((client, self.output, display))
    }

    pub async fn cancel(self) -> anyhow::Result<()> {
        let (client, output) = self.open()?;
        match client.job(&output).cancel().await? {
            Outcome::Cancelled => {
                println!(
                    "The job in {output} is cancelled. `skysort sort --restart` starts a new one."
                )
            }
            Outcome::Failed(failure) => {
                println!(
                    "The job in {output} had already failed: {}",
                    human::printable(&failure.error)
                )
            }
            Outcome::Committed { .. } => {
                let late = format!(
                    "too late to cancel: the job in {output} is committed, and its result stays"
                );
                return Err(ErrorKind::Output.error(late).into());
            }
        }
        Ok(())
    }

    pub async fn clean(self) -> anyhow::Result<()> {
        let (client, output) = self.open()?;
        let cleaned = client.job(&output).clean().await?;
        match cleaned.deleted {
            0 if cleaned.objects_stay => {
                println!("Some files stay, and none was deleted from {output}.")
            }
            0 if cleaned.versions_stay => println!("Only old versions are left in {output}."),
            0 => println!("Nothing is left over in {output}."),
            deleted => println!(
                "Deleted {} from {output}.",
                human::count(deleted, "leftover file")
            ),
        }
        Ok(())
    }
}
