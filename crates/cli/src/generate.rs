//! `skysort gen`.

use clap::{Args, ValueHint};
use skysort_engine::spec::{Compression, Format, Keys};
use skysort_engine::units::parse_size;
use skysort_engine::{Content, Error, ErrorKind, GenerateRequest, Location};

use crate::figures::{self, Bill};
use crate::flags::{self, AccessFlags, FormatName, LayoutFlags, WorkerFlags, parse_positive_size};
use crate::human;
use crate::progress::{Display, Work};

const EXAMPLES: &str = "\
Examples:
  skysort gen clicks/ --size 1GB --format jsonl --compress gzip
  skysort gen records/ --size 1GB
  skysort gen s3://lake/raw/ --size 1TB --keys zipf --seed 7

A table holds a week of clicks, and --keys shapes their user_id. Its size is that of the text before compression.
`hot` gives 30% of the records one key, `few` has 10,000 keys, and `clickstream` makes fixed-width records text.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Generate {
    /// An empty or new folder or s3://bucket/prefix/
    #[arg(value_hint = ValueHint::DirPath, value_parser = Location::parse_output)]
    output: Location,
    /// How much to make, such as 10GB
    #[arg(long, value_parser = parse_size)]
    size: u64,
    /// Fixed-width records, or a table of clicks
    #[arg(long, default_value = "fixed")]
    format: FormatName,
    /// How a table is compressed [default: zstd for Parquet, else none]
    #[arg(long, value_name = "CODEC", value_parser = flags::compression())]
    compress: Option<Compression>,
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
        let request = GenerateRequest {
            content: self.content()?,
            output: self.output,
            bytes: self.size,
            keys: self.keys,
            seed: self.seed,
            file_bytes: self.file_size,
        };
        let display = Display::new(Work::Generate, &request.output);
        let client = self.access.client(self.workers, display.clone())?;
        let made = display.during(client.generate(&request)).await?;
        let bill = Bill::new(&made.bill, request.output.is_s3());
        if self.json {
            figures::print_json(&figures::DataFigures {
                files: made.files as usize,
                bytes: made.bytes,
                totals: made.totals,
                dropped: None,
                seconds: made.seconds,
                bill,
            });
            return Ok(());
        }
        println!(
            "Made {} as {} in {}{}.",
            figures::data(made.totals.records, made.bytes),
            human::count(made.files, "file"),
            human::seconds(made.seconds),
            bill.price_clause()
        );
        println!("Checksum: {}", made.totals.checksum);
        Ok(())
    }

    fn content(&self) -> Result<Content, Error> {
        let Some(format) = self.format.of_table() else {
            return match self.compress {
                Some(_) => {
                    Err(ErrorKind::Usage.error("--compress is for tables: pass --format too"))
                }
                None => self.layout.fixed().map(Content::Records),
            };
        };
        self.layout.refuse_beside("this --format")?;
        let usual = match format {
            Format::Parquet => Compression::Zstd,
            _ => Compression::None,
        };
        Ok(Content::Clicks(format, self.compress.unwrap_or(usual)))
    }
}
