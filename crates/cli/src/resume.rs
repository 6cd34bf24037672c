//! `skysort resume`.

use clap::{Args, ValueHint};
use skysort_engine::Location;

use crate::advice::Adviser;
use crate::flags::{AccessFlags, PlaceFlags, parse_dollars};
use crate::progress::{Display, Work};
use crate::sort;

const EXAMPLES: &str = "\
Examples:
  skysort resume s3://lake/sorted/
  skysort resume s3://lake/sorted/ --max-cost 30

The job's records give its input and its options, so this works from any machine. --max-cost, --workers, --memory,
--function and --local are those of its last run, unless you give them.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Resume {
    /// The OUTPUT of a sort
    #[arg(value_hint = ValueHint::DirPath)]
    output: Location,
    /// Stop the job before it costs more; counts its earlier runs [default: as in its last run]
    #[arg(long, value_name = "DOLLARS", value_parser = parse_dollars)]
    max_cost: Option<f64>,
    /// Return once the job runs in the cloud; `skysort wait OUTPUT` follows it
    #[arg(long)]
    detach: bool,
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    place: PlaceFlags,
    #[command(flatten)]
    access: AccessFlags,
}

impl Resume {
    pub async fn run(self, adviser: &Adviser<'_>) -> anyhow::Result<()> {
        let display = Display::new(Work::Sort, &self.output);
        let client = self.access.client(self.place, display.clone())?;
        if self.detach {
            let begun = client.resume_detached(&self.output, self.max_cost);
            display.during(begun).await?;
            sort::print_detached(&self.output, adviser, self.json);
            return Ok(());
        }
        let job = client.resume(&self.output, self.max_cost);
        sort::watch(job, &display, adviser, &self.output, self.json).await
    }
}
