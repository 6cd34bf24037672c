//! `skysort append`, an Iceberg table as an INPUT, and what all the commands on tables share.

pub mod rewriting;
pub mod upkeep;

use std::collections::BTreeMap;

use clap::Args;
use serde::Serialize;
use skysort_engine::spec::JobSpec;
use skysort_engine::{Client, Error, ErrorKind, Location};
use skysort_lake::{
    Address, Appending, Authorization, Changed, Inheriting, Lake, Planned, RestAddress,
};
use tokio::time::Instant;

use crate::figures::{self, Bill, Figures};
use crate::human;
use crate::progress::{Display, Work};
use crate::sort::{self, RunFlags, SortFlags};

const TOKEN_VARIABLE: &str = "SKYSORT_CATALOG_TOKEN";

const APPEND_EXAMPLES: &str = "\
Examples:
  skysort append raw/ clicks/ --by user_id,ts --type ts=epoch_ms --drop context.ip
  skysort append raw/ clicks/
  skysort append s3://lake/raw/ s3://lake/clicks/ --by user_id --partition-by dt
  skysort append s3://lake/raw/ web.clicks --by user_id --catalog https://catalog.example.com
  skysort append fixed/ clicks/ --by user_id,ts --replace \"dt = '2026-12-01'\" --dry-run
  skysort append raw/ clicks/ --mark-taken --include '2025/*' --dry-run

Run the same command every week: it takes only the files that are new, and never takes one twice.
The table remembers the first run's keys, types and drops, and each later run inherits them.
If it is stopped, run it again. It goes on from where it was, and commits a sort that has finished meanwhile.";

#[derive(Args)]
#[command(after_help = APPEND_EXAMPLES, override_usage = "skysort append [OPTIONS] <INPUT>... <TABLE>")]
#[command(mut_args = reword)]
pub struct Append {
    #[command(flatten)]
    sort: SortFlags,
    /// Have later runs inherit this run's options, with any --where, --include, --exclude, --max-bad-rows and format
    #[arg(
        long,
        conflicts_with = "mark_taken",
        help_heading = "What the table remembers"
    )]
    remember: bool,
    /// Add these columns, though they were dropped before
    #[arg(
        long,
        value_name = "COLUMN,...",
        value_delimiter = ',',
        help_heading = "What the table remembers"
    )]
    keep: Vec<String>,
    /// Inherit no options; with --remember, replace them all
    #[arg(long, help_heading = "What the table remembers")]
    no_inherit: bool,
    /// Say that a table which other writers have filled has the rows of no file in INPUT; only its first append asks
    #[arg(long, help_heading = "A table that has rows already")]
    all_new: bool,
    /// Add no rows, and note that the table has those of the files that are named as INPUTs or chosen by --include
    #[arg(
        long,
        conflicts_with = "all_new",
        help_heading = "A table that has rows already"
    )]
    mark_taken: bool,
    /// Remove, in the same snapshot, the partitions that satisfy this SQL, such as "dt = '2026-12-01'"; all the new rows must lie in them
    #[arg(
        long,
        value_name = "CONDITION",
        allow_hyphen_values = true,
        conflicts_with = "mark_taken",
        help_heading = "A table that has rows already"
    )]
    replace: Option<String>,
    #[command(flatten)]
    catalog: CatalogFlags,
    /// Where a new table is to lie [default: the catalog chooses]
    #[arg(long, value_name = "PREFIX", requires = "catalog", value_parser = Location::parse_output)]
    location: Option<Location>,
}

/// An argument of `sort`, as the help of `append` shows it.
fn reword(argument: clap::Arg) -> clap::Arg {
    match argument.get_id().as_str() {
        "output" => (argument.value_name("TABLE"))
            .help("The last argument: the table's folder or prefix, or with --catalog, its NAMESPACE.NAME"),
        "restart" => argument.help("Abandon the unfinished sort of the new files, and start afresh"),
        "to" => argument.hide(true),
        // The table may have the keys.
        "partition_by" | "unique_by" | "separator" | "quote" | "header" | "no_header" | "names" => argument.requires(clap::builder::Resettable::Reset),
        _ => argument,
    }
}

#[derive(Args)]
#[command(next_help_heading = "Catalog")]
pub struct CatalogFlags {
    /// The REST catalog of the Iceberg table that is named as NAMESPACE.NAME; a token is taken from SKYSORT_CATALOG_TOKEN
    #[arg(long, value_name = "URL")]
    catalog: Option<String>,
    /// Which of its warehouses, if it has several
    #[arg(long, value_name = "NAME", requires = "catalog")]
    warehouse: Option<String>,
    /// Sign its requests with the AWS credentials for this service, such as glue
    #[arg(long, value_name = "SERVICE", requires = "catalog")]
    sigv4: Option<String>,
}

impl CatalogFlags {
    /// If the INPUT of `spec` is an Iceberg table, makes it the files of that table's current snapshot.
    pub async fn resolve(
        self,
        client: &Client,
        spec: &mut JobSpec,
        is_preview: bool,
    ) -> Result<(), Error> {
        let input = &spec.source.inputs[0];
        let address = match input.parse() {
            _ if self.catalog.is_some() => self.address(input, None)?,
            Ok(folder) if !spec.order.by.is_empty() => {
                client.interruptible(client.check(spec)).await?;
                if !Lake::is_at(client, &folder).await? {
                    return Ok(());
                }
                Address::Folder(folder)
            }
            _ => return Ok(()),
        };
        Box::pin(Lake::open(client, &address).await?.feed(spec, is_preview)).await
    }

    fn address(self, table: &str, location: Option<Location>) -> Result<Address, Error> {
        if let Some(address) = self.address_in_catalog(table, location) {
            return Ok(address);
        }
        let folder = Location::parse_output(table).map(Address::Folder);
        folder.map_err(|why| ErrorKind::Usage.error(format!("TABLE {why}")))
    }

    /// Where the `table` of that name is, if there is a catalog.
    pub fn address_in_catalog(self, table: &str, location: Option<Location>) -> Option<Address> {
        let url = self.catalog?;
        let token = std::env::var(TOKEN_VARIABLE)
            .ok()
            .filter(|it| !it.trim().is_empty());
        let token = token.map(|it| Authorization::Token(it.trim().to_owned()));
        Some(Address::Rest(RestAddress {
            url,
            warehouse: self.warehouse,
            name: table.to_owned(),
            location,
            authorization: self.sigv4.map(Authorization::SigV4).or(token),
        }))
    }
}

impl Append {
    pub async fn run(self) -> anyhow::Result<()> {
        let started = Instant::now();
        let (spec, run) = self.sort.into_spec();
        let address = self.catalog.address(&spec.sink.output, self.location)?;
        let input: Location = (spec.source.inputs[0].parse())
            .map_err(|why| ErrorKind::Usage.error(format!("INPUT {why}")))?;
        let display = Display::new(Work::Sort, &input);
        let client = run.client(&display)?;
        let lake = Lake::open(&client, &address).await?;
        if self.mark_taken {
            let marking = lake.mark_taken(&spec, run.options(), run.dry_run);
            let (marked, changed) = Box::pin(marking).await?;
            print_marked(&marked, &Summary::new(&changed, started), &run);
            return Ok(());
        }
        let how = Appending {
            is_all_new: self.all_new,
            inheriting: Inheriting {
                is_off: self.no_inherit,
                kept: self.keep,
                remembers: self.remember,
            },
            replaced: self.replace,
            options: run.options(),
        };
        if run.dry_run {
            print_plan(lake.preview_append(&spec, how).await?, &display, run.json);
            return Ok(());
        }
        let changed = display.during(lake.append(&spec, how)).await?;
        let summary = Summary::new(&changed, started);
        match (run.json, changed.sorts.is_empty()) {
            (true, _) => figures::print_json(&summary),
            (false, true) => {
                println!("Nothing to append: the input has no rows that the table has not taken.")
            }
            (false, false) => summary.print("Appended", &changed),
        }
        Ok(())
    }
}

fn print_marked(marked: &[String], summary: &Summary, run: &RunFlags) {
    if run.json {
        let mut figures = serde_json::json!(summary);
        figures["marked"] = marked.into();
        return figures::print_json(&figures);
    }
    for url in marked {
        println!("{}", human::printable(url));
    }
    let verb = if run.dry_run { "Would mark" } else { "Marked" };
    let files = human::count(marked.len() as u64, "file");
    println!("{verb} {files} as taken. No append adds a marked file's rows.");
}

fn print_plan(plan: Planned, display: &Display, json: bool) {
    let removal = serde_json::json!({"removed": plan.removed, "removed_files": plan.removed_files});
    if plan.removed_files > 0 && !json {
        let [rows, files] = [(plan.removed, "row"), (plan.removed_files, "file")]
            .map(|it| human::count(it.0, it.1));
        println!("Remove  {rows} in {files}, which go whole and unread");
    }
    match plan.sort {
        Some((output, preview)) => sort::print_preview(
            &output,
            &preview,
            display.saw_assumption(),
            json.then_some(&removal),
        ),
        None if json => {
            let mut nothing = serde_json::json!(Figures {
                records: 0,
                bytes: 0,
                passes: 0,
                seconds: 0.0,
                bill: Bill::new(&Default::default(), false)
            });
            (nothing["input_files"], nothing["output_files"]) = (0.into(), 0.into());
            (nothing["removed"], nothing["removed_files"]) =
                (plan.removed.into(), plan.removed_files.into());
            figures::print_json(&nothing)
        }
        None if plan.removed_files > 0 => eprintln!("This was a dry run: nothing was changed."),
        None => println!("There is nothing to do."),
    }
}

/// What a command has done to a table.
#[derive(Serialize)]
struct Summary<'a> {
    location: &'a str,
    metadata: Option<&'a str>,
    snapshot: Option<i64>,
    input_files: u64,
    files: u64,
    records: u64,
    bytes: u64,
    new_columns: Vec<&'a str>,
    new_column_types: BTreeMap<&'a str, &'a str>,
    /// How many rows were left out as duplicates, by the condition, and as bad rows.
    dropped: u64,
    filtered: u64,
    rejected: u64,
    /// How many rows that were read had been taken away by delete files.
    deleted: u64,
    /// How many rows have left the table, and how many files have done so whole.
    removed: u64,
    removed_files: u64,
    /// How many files were cut short, so that an unknown number of rows are lost.
    cut_files: u64,
    /// The OUTPUT of each sort.
    outputs: Vec<String>,
    seconds: f64,
    #[serde(flatten)]
    bill: Bill,
}

impl<'a> Summary<'a> {
    fn new(changed: &'a Changed, started: Instant) -> Self {
        let manifests = || changed.sorts.iter().map(|(_, manifest)| manifest);
        let lasting = || {
            changed
                .sorts
                .iter()
                .filter(|it| !changed.superseded.contains(&it.0))
                .map(|it| &it.1)
        };
        let rejected = || manifests().filter_map(|it| it.rejected);
        let columns = || changed.new_columns.iter().map(|it| (&*it.0, &*it.1));
        Self {
            location: &changed.location,
            metadata: changed.metadata.as_deref(),
            snapshot: changed.snapshot,
            input_files: changed.input_files,
            files: lasting().map(|it| it.files).sum(),
            records: lasting().map(|it| it.records).sum(),
            bytes: lasting().map(|it| it.bytes).sum(),
            new_columns: columns().map(|it| it.0).collect(),
            new_column_types: columns().collect(),
            dropped: manifests().filter_map(|it| Some(it.dropped?.records)).sum(),
            filtered: manifests().filter_map(|it| it.filtered).sum(),
            rejected: rejected().map(|it| it.records).sum(),
            deleted: manifests().filter_map(|it| it.deleted).sum(),
            removed: changed.removed,
            removed_files: changed.removed_files,
            cut_files: rejected().map(|it| it.cut_files).sum(),
            outputs: changed.sorts.iter().map(|it| it.0.to_string()).collect(),
            seconds: started.elapsed().as_secs_f64(),
            bill: Bill::new(&changed.bill, changed.location.starts_with("s3")),
        }
    }

    fn print(&self, verb: &str, changed: &Changed) {
        println!(
            "{verb} {} from {} into {} in {}{}.",
            figures::data(self.records, self.bytes),
            human::count(self.input_files, "file"),
            human::count(self.files, "file"),
            human::seconds(self.seconds),
            self.bill.price_clause()
        );
        for (output, manifest) in &changed.sorts {
            sort::print_left_out(output, manifest);
        }
        if self.removed_files > 0 {
            let [rows, files] = [(self.removed, "row"), (self.removed_files, "file")]
                .map(|it| human::count(it.0, it.1));
            println!("They have taken the place of {rows} in {files}.");
        }
        if !self.new_columns.is_empty() {
            let columns = changed.new_columns.iter();
            let columns = Vec::from_iter(columns.map(|(name, words)| format!("{name} ({words})")));
            println!("New columns: {}", human::printable(&columns.join(", ")));
        }
        self.print_table();
    }

    fn print_table(&self) {
        println!(
            "Table: {}",
            human::printable(self.metadata.unwrap_or(self.location))
        );
    }
}
