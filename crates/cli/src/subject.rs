//! What `cat`, `files`, `status` and `verify` are pointed at: a job's OUTPUT, or an Iceberg table.

use clap::{Args, ValueHint};
use skysort_engine::{Client, Error, ErrorKind, Location};
use skysort_lake::{Address, Lake};

use crate::flags::{AccessFlags, WorkerFlags};
use crate::lake::CatalogFlags;
use crate::progress::{Display, Work};

#[derive(Args)]
pub struct SubjectFlags {
    /// The OUTPUT of a sort, or an Iceberg table: its folder or prefix, or with --catalog, its NAMESPACE.NAME
    #[arg(value_hint = ValueHint::DirPath, value_parser = Named::parse)]
    output: Named,
    #[command(flatten)]
    access: AccessFlags,
    #[command(flatten)]
    catalog: CatalogFlags,
}

#[derive(Clone)]
struct Named {
    text: String,
    location: Location,
}

impl Named {
    fn parse(text: &str) -> Result<Self, String> {
        Ok(Self {
            text: text.to_owned(),
            location: text.parse()?,
        })
    }
}

pub struct Subject {
    pub client: Client,
    pub display: Display,
    /// The folder that was named, unless there is a catalog.
    pub output: Location,
    in_catalog: Option<Address>,
}

pub enum Found<'a, T> {
    Job(T),
    Table(Box<Lake<'a>>),
}

impl SubjectFlags {
    pub fn open(self, work: Work, workers: WorkerFlags) -> anyhow::Result<Subject> {
        let Named { text, location } = self.output;
        let in_catalog = self.catalog.address_in_catalog(&text, None);
        let display = Display::new(work, &location);
        Ok(Subject {
            client: self.access.client(workers, display.clone())?,
            display,
            output: location,
            in_catalog,
        })
    }
}

impl Subject {
    /// What `of_job` gives, unless there is a table in the job's place. A table is looked for only once that has found
    /// no job, so that reading a result takes no more requests.
    pub async fn find<T>(
        &self,
        of_job: impl Future<Output = Result<T, Error>>,
    ) -> Result<Found<'_, T>, Error> {
        let address = match &self.in_catalog {
            Some(address) => address.clone(),
            None => match of_job.await {
                Err(error) if error.kind() == ErrorKind::Output && self.is_table().await => {
                    Address::Folder(self.output.clone())
                }
                done => return done.map(Found::Job),
            },
        };
        Ok(Found::Table(Box::new(
            Lake::open(&self.client, &address).await?,
        )))
    }

    async fn is_table(&self) -> bool {
        (Lake::is_at(&self.client, &self.output).await).unwrap_or(false)
    }
}
