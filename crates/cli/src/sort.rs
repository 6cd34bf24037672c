//! `skysort sort`.

use clap::{Args, ValueHint};
use serde::Serialize;
use skysort_engine::job::Share;
use skysort_engine::plan::{Plan, Prefer};
use skysort_engine::result::{Checksum, Column, Manifest, REJECTED, Rejected, Table, Totals};
use skysort_engine::spec::{Format, JobSpec};
use skysort_engine::word;
use skysort_engine::{Client, Error, ErrorKind, Location, Preview, SortOptions, Sorted};

use crate::advice::Adviser;
use crate::exit::Unfinished;
use crate::figures::{self, Bill, Figures};
use crate::flags::{
    self, AccessFlags, FilterFlags, LayoutFlags, Passes, PlaceFlags, TableFlags, parse_dollars,
    parse_positive_size,
};
use crate::human;
use crate::lake::CatalogFlags;
use crate::progress::{self, Display, Work};

const EXAMPLES: &str = "\
Examples:
  skysort sort clicks.csv sorted/ --by user_id,ts:desc
  skysort sort s3://lake/raw/ s3://lake/sorted/ --by user_id --to parquet --dry-run
  skysort sort s3://lake/raw/ s3://lake/sorted/ --by event_id:text --unique --max-cost 20
  skysort sort 2025/ 2026/ sorted/ --include '*.jsonl.gz' --by user_id
  skysort sort events.dat sorted/ --record-size 64 --key-offset 8 --key-size 16 --compress zstd

The result is the files that OUTPUT/_manifest.json lists. Equal keys keep their input order.
On Lambda the job goes on if this machine sleeps or dies. After Ctrl-C, run the same command again to resume.";

#[derive(Args)]
#[command(after_help = EXAMPLES, override_usage = "skysort sort [OPTIONS] <INPUT>... <OUTPUT>")]
pub struct Sort {
    /// Return once the job runs in the cloud; `skysort wait OUTPUT` follows it
    #[arg(long, conflicts_with = "dry_run")]
    detach: bool,
    #[command(flatten)]
    flags: SortFlags,
    #[command(flatten)]
    layout: LayoutFlags,
    #[command(flatten)]
    catalog: CatalogFlags,
}

// clap can fill a list before a last argument only if no flag stands between them. So the list
// comes last here, and `locations` takes OUTPUT from its end.
#[derive(Args)]
pub struct SortFlags {
    /// A file, a folder, s3://bucket/key or s3://bucket/prefix/; several are taken in turn
    #[arg(value_hint = ValueHint::AnyPath)]
    input: String,
    /// The last path: an empty or new folder or prefix, outside INPUT
    #[arg(required = true, value_hint = ValueHint::AnyPath)]
    output: Vec<String>,
    /// Keep only the first record of each key
    #[arg(long)]
    unique: bool,
    /// End files only where the first column of the key changes
    #[arg(long)]
    keep_together: bool,
    /// Read objects that have no checksum even without TLS, so that nothing would notice damage on
    /// the way
    #[arg(long, hide_short_help = true)]
    allow_unchecked_input: bool,
    /// Take an INPUT such as t/_old beside others, though a shell's * may have named it
    #[arg(long, hide_short_help = true)]
    allow_hidden: bool,
    /// Read files that are named like those of Delta Lake and the like, though you may not look for its log
    #[arg(long, hide_short_help = true)]
    allow_unseen_log: bool,
    #[command(flatten)]
    run: RunFlags,
    #[command(flatten)]
    table: TableFlags,
    #[command(flatten)]
    filter: FilterFlags,
}

// How a command goes about its sorts.
#[derive(Args)]
pub struct RunFlags {
    /// Print the plan with its time and cost, and start nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Refuse a job that is forecast to cost more, and stop one that does; counts earlier runs of
    /// the job
    #[arg(long, value_name = "DOLLARS", value_parser = parse_dollars)]
    max_cost: Option<f64>,
    /// Abandon an unfinished or cancelled job in OUTPUT, and start afresh
    #[arg(long)]
    restart: bool,
    /// The fastest plan, or the cheapest; either gives way if the other is nearly as good
    #[arg(long, default_value = "time", value_parser = flags::prefer())]
    prefer: Prefer,
    /// Size of the result's files [default: the planner chooses]
    #[arg(long, value_name = "SIZE", value_parser = parse_positive_size)]
    pub file_size: Option<u64>,
    /// How many times each record is read and written
    #[arg(long, default_value = "auto", value_name = "auto|N")]
    passes: Passes,
    /// Print the outcome as one JSON object
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    place: PlaceFlags,
    #[command(flatten)]
    access: AccessFlags,
}

impl SortFlags {
    pub fn into_spec(mut self) -> (JobSpec, RunFlags) {
        let output = self.output.pop().expect("clap requires one");
        let mut spec = JobSpec::new([self.input].into_iter().chain(self.output), &output);
        self.table.describe(&mut spec);
        spec.source.filter = self.filter.into();
        spec.source.allow_hidden = self.allow_hidden;
        spec.source.allow_unseen_log = self.allow_unseen_log;
        spec.source.allow_unchecked_input = self.allow_unchecked_input;
        spec.order.ties.unique = self.unique;
        spec.order.ties.keep_together = self.keep_together;
        spec.sink.file_bytes = self.run.file_size;
        (spec, self.run)
    }
}

impl RunFlags {
    pub fn options(&self) -> SortOptions {
        SortOptions {
            passes: self.passes.0,
            prefer: self.prefer,
            max_dollars: self.max_cost,
            restart: self.restart,
        }
    }

    pub fn client(&self, display: &Display) -> std::io::Result<Client> {
        self.access
            .clone()
            .client(self.place.clone(), display.clone())
    }
}

impl Sort {
    pub async fn run(self, adviser: &Adviser<'_>) -> anyhow::Result<()> {
        let (mut spec, run) = self.flags.into_spec();
        self.layout.describe(&mut spec);
        let output = Location::parse_output(&spec.sink.output)
            .map_err(|why| ErrorKind::Usage.error(format!("OUTPUT {why}")))?;
        let display = Display::new(Work::Sort, &output);
        let (client, options) = (run.client(&display)?, run.options());
        self.catalog
            .resolve(&client, &mut spec, run.dry_run)
            .await?;
        client
            .interruptible(client.check_unseen_logs(&spec))
            .await?;
        if run.dry_run {
            let preview = client.preview(&spec, options).await?;
            print_preview(
                &output,
                &preview,
                display.saw_assumption(),
                run.json.then_some(&serde_json::json!({})),
            );
            return Ok(());
        }
        if self.detach {
            display.during(client.detach(&spec, options)).await?;
            print_detached(&output, adviser, run.json);
            return Ok(());
        }
        watch(
            client.sort(&spec, options),
            &display,
            adviser,
            &output,
            run.json,
        )
        .await
    }
}

/// Shows the progress of the `job` in `output`, and then its result.
pub async fn watch(
    job: impl Future<Output = Result<Sorted, Error>>,
    display: &Display,
    adviser: &Adviser<'_>,
    output: &Location,
    json: bool,
) -> anyhow::Result<()> {
    let result = display.during(job).await;
    if let Some(error) = display.leftovers() {
        let cause = adviser.explain(&error);
        progress::note(&format!("temporary files are left: {cause}"));
    }
    match result {
        Ok(sorted) => print_sorted(output, &sorted, json),
        Err(error) if error.is_resumable() && (display.saw_plan() || goes_on(&error)) => {
            return Err(Unfinished(error).into());
        }
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

/// Whether the job goes on in the cloud, which the user must hear even before its plan has been shown.
fn goes_on(error: &skysort_engine::Error) -> bool {
    matches!(error.remedies(), [skysort_engine::Remedy::Wait(_)])
}

pub fn print_detached(output: &Location, adviser: &Adviser, json: bool) {
    let output = output.to_string();
    if json {
        return figures::print_json(&serde_json::json!({ "output": output }));
    }
    let wait = human::printable(&adviser.command(&["wait", &output]));
    println!("The job no longer needs this machine. For its result, run {wait}.");
}

fn print_sorted(output: &Location, sorted: &Sorted, json: bool) {
    #[derive(Serialize)]
    struct Json<'a> {
        manifest: &'a str,
        checksum: Checksum,
        #[serde(skip_serializing_if = "Option::is_none")]
        dropped: Option<Totals>,
        #[serde(skip_serializing_if = "Option::is_none")]
        dropped_nulls: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        filtered: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        deleted: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        rejected: Option<Rejected>,
        #[serde(skip_serializing_if = "Option::is_none")]
        table: Option<&'a Table>,
        #[serde(skip_serializing_if = "<[_]>::is_empty")]
        schema: &'a [Column],
        skipped: &'a [String],
        #[serde(flatten)]
        figures: Figures,
    }
    let manifest = &sorted.manifest;
    let bill = Bill::new(&sorted.bill, output.is_s3());
    if json {
        return figures::print_json(&Json {
            manifest: &sorted.manifest_path,
            checksum: manifest.checksum,
            dropped: manifest.dropped,
            dropped_nulls: manifest.dropped_nulls,
            filtered: manifest.filtered,
            deleted: manifest.deleted,
            rejected: manifest.rejected,
            table: manifest.form.table(),
            schema: &manifest.schema,
            skipped: &manifest.skipped,
            figures: Figures {
                records: manifest.records,
                bytes: manifest.bytes,
                passes: sorted.passes,
                seconds: sorted.seconds,
                bill,
            },
        });
    }
    let data = figures::data(manifest.records, manifest.bytes);
    let files = human::count(manifest.files, "file");
    match sorted.already {
        true => println!("Already sorted: {data} in {files}."),
        false => println!(
            "Sorted {data} into {files} in {}{}.",
            human::seconds(sorted.seconds),
            bill.price_clause()
        ),
    }
    print_left_out(output, manifest);
    let converts = |table: &Table| table.output == Format::Parquet && table.format != table.output;
    if manifest.form.table().is_some_and(converts) {
        print_types(&manifest.schema);
    }
    for line in manifest.schema.iter().flat_map(|column| &column.drift) {
        println!("  {}", human::printable(line));
    }
    println!("Manifest: {}", sorted.manifest_path);
}

/// The rows of its input that the job in `output`, which has this `manifest`, has not kept.
pub fn print_left_out(output: &Location, manifest: &Manifest) {
    if let Some(dropped) = manifest.dropped {
        println!(
            "Left out {} whose key had come before.",
            human::count(dropped.records, "record")
        );
    }
    if let Some(nulls) = manifest.dropped_nulls {
        let nulls = human::count(nulls, "record");
        println!("  That includes {nulls} with a null in the key, since nulls count as equal.");
    }
    print_sifted(output, manifest);
}

/// The rows that the job with this `manifest` filtered, and those that it set aside under `output`.
pub fn print_sifted(output: &Location, manifest: &Manifest) {
    if let Some(deleted) = manifest.deleted {
        println!("Delete files took away {}.", human::count(deleted, "row"));
    }
    if let Some(filtered) = manifest.filtered {
        let prunes = (manifest.form.table()).is_some_and(|it| !it.pruning.is_empty());
        let unread = if prunes {
            ", and any files that their folders rule out"
        } else {
            ""
        };
        println!(
            "--where left out {}{unread}.",
            human::count(filtered, "row")
        );
    }
    let Rejected {
        records, cut_files, ..
    } = manifest.rejected.unwrap_or_default();
    let folder = format!("{}/{REJECTED}", output.to_string().trim_end_matches('/'));
    if records > 0 {
        println!("Set aside {} in {folder}", human::count(records, "bad row"));
    }
    if cut_files > 0 {
        println!(
            "An unknown number of rows are lost from {}, named in {folder}",
            human::count(cut_files, "cut file")
        );
    }
}

/// The types that the `columns` of text were given, and the rows that kept some of them text.
fn print_types(columns: &[Column]) {
    const SHOWN: usize = 100;
    let show = |column: &Column| format!("{} {}", column.name, column.column_type);
    let mut types: Vec<String> = columns.iter().take(SHOWN).map(show).collect();
    if columns.len() > SHOWN {
        types.push(format!("and {} more", columns.len() - SHOWN));
    }
    println!("Columns: {}", human::printable(&types.join(", ")));
    for column in columns {
        if let Some(because) = &column.text_because {
            let line = format!("`{}` is text because of {because}", column.name);
            println!("  {}", human::printable(&line));
        }
        if let Some(line) = warning_for_spark(column) {
            println!("  {}", human::printable(&line));
        }
    }
}

/// How to make `column` readable by Spark, if it has nanoseconds at any depth.
fn warning_for_spark(column: &Column) -> Option<String> {
    let name = &column.name;
    let ways = match column.column_type.find("Timestamp(ns")? {
        0 => format!(
            "--type {}, or drop the finer digits with --type {}",
            word!("{name}=text"),
            word!("{name}=timestamp[us]")
        ),
        _ => format!("--type {value}", value = word!("{name}=json")),
    };
    Some(format!(
        "`{name}` is in nanoseconds, which Spark cannot read. For Spark, sort with {ways}"
    ))
}

/// With `json`, it prints one object, which has those members too.
pub fn print_preview(
    output: &Location,
    preview: &Preview,
    is_assumed: bool,
    json: Option<&serde_json::Value>,
) {
    #[derive(Serialize)]
    struct Json<'a> {
        #[serde(flatten)]
        more: &'a serde_json::Value,
        #[serde(flatten)]
        figures: Figures,
        inputs: &'a [Share],
        input_files: u64,
        output_files: u32,
        skipped: &'a [String],
        #[serde(skip_serializing_if = "Option::is_none")]
        table: Option<&'a Table>,
        assumed_deployment: bool,
        plan: &'a Plan,
    }
    let plan = &preview.plan;
    let decoded_bytes = preview.form.layout().decoded_bytes(preview.bytes);
    let records = preview.form.layout().count(decoded_bytes);
    let bill = Bill::new(&preview.bill, output.is_s3());
    if let Some(more) = json {
        return figures::print_json(&Json {
            more,
            figures: Figures {
                records,
                bytes: preview.bytes,
                passes: plan.passes() - plan.idle_passes() + usize::from(plan.joins_later()),
                seconds: preview.forecast.seconds,
                bill,
            },
            inputs: &preview.shares,
            input_files: preview.files,
            output_files: preview.parts,
            skipped: &preview.skipped,
            table: preview.form.table(),
            assumed_deployment: is_assumed,
            plan,
        });
    }
    let data = figures::data(records, preview.bytes);
    let about = if preview.form.table().is_some() {
        "about "
    } else {
        ""
    };
    println!(
        "Input   {about}{data} in {}",
        human::count(preview.files, "file")
    );
    for share in human::shares(&preview.shares) {
        println!("          {share}");
    }
    for (label, text) in figures::reading(&preview.form, &preview.keys) {
        println!("{label:8}{text}");
    }
    println!("Plan    {}", figures::plan_headline(plan));
    let passes = figures::input_passes(plan, preview.bytes, &preview.form);
    for (pass, number) in passes.iter().zip(1..) {
        println!("          {number}. {pass}");
    }
    for line in figures::earlier_results(plan) {
        println!("          {line}");
    }
    let parts = human::count(preview.parts, "file");
    let more = preview
        .form
        .partitioned()
        .map_or("", |_| ", and about one more for each partition");
    println!("Output  {parts} in {output}{more}");
    println!("Time    about {}", human::seconds(preview.forecast.seconds));
    println!("Cost    {bill}");
    for upgrade in &preview.upgrades {
        let buckets = (upgrade.scratch_buckets).map(|it| format!(" --scratch-buckets {it}"));
        let deploy = format!("`skysort deploy{}`", buckets.unwrap_or_default());
        let remedy = match upgrade.quota {
            None => format!("the store's request rate holds this job back. After {deploy}"),
            Some(quota) => format!("with a concurrency quota of {quota}, and after {deploy},"),
        };
        let time = human::seconds(upgrade.forecast.seconds);
        progress::note(&format!("{remedy} it would take about {time}"));
    }
    eprintln!("This was a dry run: nothing was started or written.");
}
