//! `skysort files`.

use clap::Args;
use skysort_engine::ErrorKind;

use crate::cat::KeyFlags;
use crate::figures;
use crate::flags::WorkerFlags;
use crate::progress::Work;
use crate::subject::{Found, SubjectFlags};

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
    subject: SubjectFlags,
}

impl Files {
    pub async fn run(self) -> anyhow::Result<()> {
        let subject = self.subject.open(Work::Sort, WorkerFlags::default())?;
        let (client, keys) = (&subject.client, &self.keys);
        let of_result = client.files(&subject.output, |it| keys.bounds_in_result(it));
        let (found, is_table) = match subject.find(of_result).await? {
            Found::Job(files) => (files, false),
            Found::Table(lake) => {
                let (_, dataset) = keys.page_of(&lake).await?;
                if let Some(delete) = dataset.deletes.files.first() {
                    return Err(ErrorKind::Input.error(format!(
                        "the delete file {} takes rows away from these files, so they cannot be read alone. Apply it \
                         with `skysort compact`, or read the rows with `skysort cat`",
                        delete.url()
                    )).into());
                }
                (client.files_of(&dataset)?, true)
            }
        };
        match self.json {
            true => {
                let mut json = serde_json::json!(found);
                if is_table {
                    json["iceberg"] = true.into();
                }
                figures::print_json(&json)
            }
            false => found.files.iter().for_each(|file| println!("{file}")),
        }
        Ok(())
    }
}
