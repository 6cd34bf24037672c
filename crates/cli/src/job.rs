//! The arguments that name a job, and the commands that need no others: `cancel` and `clean`.

use clap::{Args, ValueHint};
use skysort_engine::job::Outcome;
use skysort_engine::{Client, ErrorKind, Location};
use skysort_lake::{Lake, Withdrawal};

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
        let late = |why: String| {
            Err(ErrorKind::Output
                .error(format!("too late to cancel: {why}"))
                .into())
        };
        let committed = || {
            late(format!(
                "the job in {output} is committed, and its result stays"
            ))
        };
        match Lake::cancel_sort(&client, &output).await? {
            Some(Withdrawal::Cancelled) => {
                println!(
                    "The job in {output} is cancelled, and its table will not take it. The table's next command deletes its files."
                );
                return Ok(());
            }
            Some(Withdrawal::Committed) => return committed(),
            Some(Withdrawal::Offered) => {
                return late(format!(
                    "the job in {output} has been offered to its table's catalog. It will not be offered again, and \
                     `skysort expire` deletes its files unless the table has taken them"
                ));
            }
            Some(Withdrawal::Closed) => {
                return late(format!(
                    "the table has closed the sort in {output}, and may list its files. `skysort expire` deletes them \
                     once it does not"
                ));
            }
            None => {}
        }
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
            Outcome::Committed { .. } => return committed(),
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
