//! `skysort cat`.

mod key;
mod times;

use std::io::BufWriter;

use clap::Args;
use skysort_engine::dataset::Dataset;
use skysort_engine::{Error, ErrorKind, KeyBounds};
use skysort_lake::Lake;

use crate::flags::WorkerFlags;
use crate::progress::Work;
use crate::subject::{Found, SubjectFlags};

const EXAMPLES: &str = "\
Examples:
  skysort cat s3://lake/sorted/ | head
  skysort cat s3://lake/sorted/ --key 42
  skysort cat s3://lake/sorted/ --from 42,2026-12-21 --through 42,2026-12-22
  skysort cat s3://lake/clicks/ --key 42 --where \"dt >= '2026-12-01'\"

Text is decompressed and has one header. Parquet is written as JSON Lines.
An Iceberg table is written partition by partition, each in the table's sort order.
A KEY has a value for each of the first columns, quoted as in CSV; an empty value is null.
For fixed-width records it is the start of a key, as text or as 0x and hexadecimal digits.";

/// As much as a pipe holds.
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Cat {
    #[command(flatten)]
    keys: KeyFlags,
    #[command(flatten)]
    subject: SubjectFlags,
}

/// Which of a result's keys are wanted.
#[derive(Args)]
pub struct KeyFlags {
    /// Only the records that have this key
    #[arg(long, allow_hyphen_values = true, conflicts_with_all = ["from", "through"])]
    key: Option<String>,
    /// Start at the first record that has this key, or comes after it in the result
    #[arg(long, allow_hyphen_values = true, value_name = "KEY")]
    from: Option<String>,
    /// End with the last record that has this key, or comes before it in the result
    #[arg(long, allow_hyphen_values = true, value_name = "KEY")]
    through: Option<String>,
    /// Each KEY is a JSON list of strings, nulls and lists of bytes, such as ["42",null]
    #[arg(long, hide_short_help = true)]
    json_keys: bool,
    /// Only the partitions of an Iceberg table that satisfy this SQL, such as "dt >= '2026-12-01'"
    #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
    condition: Option<String>,
}

impl Cat {
    pub async fn run(self) -> anyhow::Result<()> {
        let subject = self.subject.open(Work::Sort, WorkerFlags::default())?;
        let (client, keys) = (&subject.client, &self.keys);
        let out = || BufWriter::with_capacity(BUFFER_BYTES, std::io::stdout());
        let print = async {
            let of_result = client.cat(&subject.output, |it| keys.bounds_in_result(it), out());
            if let Found::Table(lake) = subject.find(of_result).await? {
                let (bounds, dataset) = keys.page_of(&lake).await?;
                client.cat_runs(&dataset, bounds, out()).await?;
            }
            Ok::<_, Error>(())
        };
        match print.await {
            // The reader has all that it wants, as `head` soon does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }
}

impl KeyFlags {
    /// The range that the flags give in a table, and the files that can hold it.
    pub async fn page_of(&self, lake: &Lake<'_>) -> Result<(KeyBounds, Dataset), Error> {
        lake.dataset(self.condition.as_deref(), |it| self.bounds(it))
            .await
    }

    /// The range that the flags give in the `dataset` of a result.
    pub fn bounds_in_result(&self, dataset: &Dataset) -> Result<KeyBounds, Error> {
        match self.condition {
            Some(_) => Err(ErrorKind::Usage.error(
                "--where chooses the partitions of an Iceberg table; those of a result are the first values of --key",
            )),
            None => self.bounds(dataset),
        }
    }

    fn bounds(&self, dataset: &Dataset) -> Result<KeyBounds, Error> {
        let purpose = match self.key {
            Some(_) => key::Purpose::Match,
            None => key::Purpose::End,
        };
        let encode = |end: &Option<String>| {
            let encoded = match end.as_ref().or(self.key.as_ref()) {
                None => Ok(Vec::new()),
                Some(list) if self.json_keys => key::encode_json(dataset, purpose, list),
                Some(written) => key::encode(dataset, purpose, written),
            };
            encoded.map_err(|why| ErrorKind::Usage.error(why))
        };
        let bounds = KeyBounds {
            from: encode(&self.from)?,
            through: encode(&self.through)?,
        };
        if bounds.are_crossed() {
            let why = "--from comes after --through in the order of this result; swap them";
            return Err(ErrorKind::Usage.error(why));
        }
        Ok(bounds)
    }
}
