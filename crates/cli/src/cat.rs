//! `skysort cat`.

mod key;

use std::io::BufWriter;

use clap::Args;
use skysort_core::formats::manifest::Manifest;
use skysort_engine::{Error, ErrorKind, KeyBounds};

use crate::job::Job;

const EXAMPLES: &str = "\
Examples:
  skysort cat s3://lake/sorted/ | head
  skysort cat s3://lake/sorted/ --key 42
  skysort cat s3://lake/sorted/ --from 42,2026-12-21 --through 42,2026-12-22

Text is decompressed and has one header. Parquet is written as JSON Lines.
A KEY has a value for each of the first columns, quoted as in CSV; an empty value is null.
For fixed-width records it is the start of a key, as text or as 0x and hexadecimal digits.";

/// As much as a pipe holds.
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Cat {
    /// Only the records that have this key
    #[arg(long, allow_hyphen_values = true, conflicts_with_all = ["from", "through"])]
    key: Option<String>,
    /// Start at the first record that has this key, or comes after it in the result
    #[arg(long, allow_hyphen_values = true, value_name = "KEY")]
    from: Option<String>,
    /// End with the last record that has this key, or comes before it in the result
    #[arg(long, allow_hyphen_values = true, value_name = "KEY")]
    through: Option<String>,
    #[command(flatten)]
    job: Job,
}

impl Cat {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, output) = self.job.open()?;
        let from = self.from.or(self.key.clone());
        let through = self.through.or(self.key);
        let choose = |manifest: &Manifest| bounds(manifest, from.as_deref(), through.as_deref());
        let out = BufWriter::with_capacity(BUFFER_BYTES, std::io::stdout());
        match client.cat(&output, choose, out).await {
            // The reader has all that it wants, as `head` soon does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }
}

fn bounds(
    manifest: &Manifest,
    from: Option<&str>,
    through: Option<&str>,
) -> Result<KeyBounds, Error> {
    let encode = |written: Option<&str>| {
        let encoded = written.map_or(Ok(Vec::new()), |written| key::encode(manifest, written));
        encoded.map_err(|why| ErrorKind::Usage.error(why))
    };
    let bounds = KeyBounds {
        from: encode(from)?,
        through: encode(through)?,
    };
    if bounds.are_crossed() {
        let why = "--from comes after --through in the order of this result; swap them";
        return Err(ErrorKind::Usage.error(why));
    }
    Ok(bounds)
}
