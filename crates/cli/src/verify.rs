//! `skysort verify`.

use clap::{Args, ValueHint};
use skysort_engine::Inputs;
use skysort_engine::Location;

use crate::figures::{self, Bill};
use crate::flags::{AccessFlags, FilterFlags, WorkerFlags};
use crate::human;
use crate::progress::{Display, Work};

const EXAMPLES: &str = "\
Examples:
  skysort verify sorted/
  skysort verify s3://lake/sorted/ --input s3://lake/raw/

The workers do the reading. If anything is wrong, the first fault is named and the exit code is 1.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Verify {
    /// The OUTPUT of a finished sort
    #[arg(value_hint = ValueHint::DirPath)]
    output: Location,
    /// Read this input too, and check that the result has the same count and checksum; may be
    /// repeated
    #[arg(long, value_hint = ValueHint::AnyPath)]
    input: Vec<Location>,
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    filter: FilterFlags,
    #[command(flatten)]
    workers: WorkerFlags,
    #[command(flatten)]
    access: AccessFlags,
}

impl Verify {
    pub async fn run(self) -> anyhow::Result<()> {
        let display = Display::new(Work::Verify, &self.output);
        let client = self.access.client(self.workers, display.clone())?;
        let input = (!self.input.is_empty()).then(|| Inputs {
            locations: self.input,
            filter: self.filter.into(),
            table: None,
        });
        let verified = display
            .during(client.verify(&self.output, input.as_ref()))
            .await?;
        let manifest = &verified.manifest;
        let bill = Bill::new(&verified.bill, self.output.is_s3());
        if self.json {
            figures::print_json(&figures::DataFigures {
                files: manifest.files.len(),
                bytes: manifest.bytes,
                totals: manifest.totals(),
                dropped: manifest.dropped,
                seconds: verified.seconds,
                bill,
            });
            return Ok(());
        }
        println!(
            "Verified {} in {}{}.",
            figures::data(manifest.records, manifest.bytes),
            human::seconds(verified.seconds),
            bill.price_clause()
        );
        let against = if input.is_some() {
            "the manifest and the input"
        } else {
            "the manifest"
        };
        println!(
            "They are in order, and their count and checksum ({}) match {against}.",
            manifest.checksum
        );
        crate::sort::print_sifted(&self.output, manifest);
        if let Some(dropped) = manifest.dropped {
            let dropped = human::count(dropped.records, "record");
            println!("No key repeats. The input had {dropped} more, which --unique left out.");
        }
        Ok(())
    }
}
