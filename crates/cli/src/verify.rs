//! `skysort verify`.

use clap::{Args, ValueHint};
use skysort_engine::dataset::Dataset;
use skysort_engine::{ErrorKind, Inputs, Location, Verification};
use skysort_lake::Extent;

use crate::figures::{self, Bill};
use crate::flags::{FilterFlags, WorkerFlags};
use crate::human;
use crate::progress::Work;
use crate::subject::{Found, SubjectFlags};

const EXAMPLES: &str = "\
Examples:
  skysort verify sorted/
  skysort verify s3://lake/sorted/ --input s3://lake/raw/

The workers do the reading. If anything is wrong, the first fault is named and the exit code is 1.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Verify {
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
    subject: SubjectFlags,
}

impl Verify {
    pub async fn run(self) -> anyhow::Result<()> {
        let subject = self.subject.open(Work::Verify, self.workers)?;
        let (display, output) = (&subject.display, &subject.output);
        let input = (!self.input.is_empty()).then(|| Inputs {
            locations: self.input,
            filter: self.filter.into(),
            table: None,
        });
        let of_result = subject.client.verify(output, input.as_ref());
        let verified = match display.during(subject.find(of_result)).await? {
            Found::Job(verified) => verified,
            Found::Table(_) if input.is_some() => {
                let why = "a table keeps no checksum of its input; pass --input with the OUTPUT of one of its sorts, in its data/ folder";
                return Err(ErrorKind::Usage.error(why).into());
            }
            Found::Table(lake) => {
                let (dataset, verification) = display.during(lake.verify()).await?;
                print_table(&dataset, verification, self.json);
                return Ok(());
            }
        };
        let manifest = &verified.manifest;
        let bill = Bill::new(&verified.bill, output.is_s3());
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
        crate::sort::print_sifted(output, manifest);
        if let Some(dropped) = manifest.dropped {
            let dropped = human::count(dropped.records, "record");
            println!("No key repeats. The input had {dropped} more, which --unique left out.");
        }
        Ok(())
    }
}

fn print_table(dataset: &Dataset, Verification { seconds, bill }: Verification, json: bool) {
    let (all, bill) = (
        Extent::of(&dataset.runs),
        Bill::new(&bill, dataset.folder.starts_with("s3://")),
    );
    let unchecked_files = dataset.files().filter(|it| it.crc32.is_none()).count();
    if json {
        #[derive(serde::Serialize)]
        struct Json {
            #[serde(flatten)]
            all: Extent,
            unchecked_files: usize,
            seconds: f64,
            #[serde(flatten)]
            bill: Bill,
        }
        return figures::print_json(&Json {
            all,
            unchecked_files,
            seconds,
            bill,
        });
    }
    println!(
        "Verified {} in {}{}.",
        figures::data(all.records, all.bytes),
        human::seconds(seconds),
        bill.price_clause()
    );
    println!(
        "Each file has the size and the count that the table lists, and each sorted run is in order: {}, {}.",
        human::count(all.files, "data file"),
        human::count(all.sorted_runs, "sorted run")
    );
    match unchecked_files {
        0 => println!("Each has the checksum that its sort stored."),
        files => println!(
            "No checksum is stored for {}, so a changed value there would not show.",
            human::count(files, "file")
        ),
    }
}
