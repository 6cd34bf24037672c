//! `skysort gen`.

use anstream::println;
use clap::{Args, ValueHint};
use skysort_core::records::Keys;
use skysort_engine::{GenerateRequest, Generated, Location};
use skysort_units::parse_size;

use crate::figures::{self, Bill};
use crate::flags::{self, AccessFlags, LayoutFlags, WorkerFlags, parse_positive_size};
use crate::human;
use crate::progress::{Display, Work};

const EXAMPLES: &str = "\
Examples:
  skysort gen records/ --size 1GB
  skysort gen s3://lake/raw/ --size 1TB --keys zipf --seed 7

`hot` gives 30% of the records one key, `few` has 10,000 keys, and `clickstream` is lines of text.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Generate {
    /// An empty or new folder or s3://bucket/prefix/
    #[arg(value_hint = ValueHint::DirPath)]
    output: Location,
    /// How much to make, such as 10GB
    #[arg(long, value_parser = parse_size)]
    size: u64,
    /// How the keys are distributed
    #[arg(long, default_value = "uniform", value_parser = flags::keys())]
    keys: Keys,
    /// The same seed gives the same records
    #[arg(long, default_value_t = 0, value_name = "N")]
    seed: u64,
    /// Size of each file [default: the planner chooses]
    #[arg(long, value_name = "SIZE", value_parser = parse_positive_size)]
    file_size: Option<u64>,
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    layout: LayoutFlags,
    #[command(flatten)]
    workers: WorkerFlags,
    #[command(flatten)]
    access: AccessFlags,
}

impl Generate {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self {
            output,
            size,
            keys,
            seed,
            file_size,
            ..
        } = self;
        let layout = self.layout.layout()?;
        let request = GenerateRequest {
            output,
            layout,
            bytes: size,
            keys,
            seed,
            file_bytes: file_size,
        };
        let display = Display::new(Work::Generate, &request.output);
        let client = self.access.client(self.workers, display.clone())?;
        let Generated {
            files,
            bytes,
            totals,
            seconds,
            usage,
        } = display.during(client.generate(&request)).await?;
        let bill = Bill::new(&usage, request.output.is_s3());
        if self.json {
            figures::print_json(&figures::Sweep {
                files: files as usize,
                bytes,
                totals,
                seconds,
                bill,
            });
            return Ok(());
        }
        let (records, files) = (
            human::count(totals.records, "record"),
            human::count(files, "file"),
        );
        let (size, time) = (human::bytes(bytes), human::seconds(seconds));
        println!(
            "Made {records} ({size}) as {files} in {time}{}.",
            bill.price_clause()
        );
        println!("Checksum: {}", totals.checksum);
        Ok(())
    }
}
