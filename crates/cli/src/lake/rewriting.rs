//! `skysort compact` and `delete`, which replace files of an Iceberg table.

use clap::Args;
use skysort_engine::spec::{Compression, GivenType, KeyRequest};
use skysort_engine::{Client, Location};
use skysort_lake::{Address, Compaction, Lake, Rewriting};
use tokio::time::Instant;

use super::{CatalogFlags, Summary, print_plan};
use crate::progress::{Display, Work};
use crate::sort::RunFlags;
use crate::{figures, flags, human};

const COMPACT_EXAMPLES: &str = "\
Examples:
  skysort compact s3://lake/clicks/
  skysort compact s3://lake/clicks/ --unique-by event_id --where \"dt >= '2026-12-01'\"
  skysort compact s3://lake/clicks/ --type revenue=double

It applies the table's delete files. Other writers may append meanwhile, except under --type.
The old files stay until `skysort expire` removes their snapshots.";

const DELETE_EXAMPLES: &str = "\
Examples:
  skysort delete s3://lake/clicks/ --where \"user_id IN (42, 43)\"
  skysort delete s3://lake/clicks/ --where \"dt < '2026-01-01'\" --dry-run

It rewrites the files that can hold such rows, and takes out unread those that hold no others.
Older snapshots keep the rows until `skysort expire` removes them.";

#[derive(Args)]
#[command(after_help = COMPACT_EXAMPLES)]
pub struct Compact {
    #[command(flatten)]
    table: RewriteFlags,
    /// The columns to sort by, each as NAME[:asc|desc], which become the table's sort order [default: that order]
    #[arg(long, value_name = "KEY,...", value_delimiter = ',', action = clap::ArgAction::Set)]
    by: Vec<KeyRequest>,
    /// Only the partitions that satisfy this SQL, such as "dt >= '2026-12-01'"
    #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
    condition: Option<String>,
    /// Of a partition's rows that agree in these columns, keep only the first in the sort order
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', action = clap::ArgAction::Set)]
    unique_by: Vec<String>,
    /// Let rows go as duplicates though they have a null in those columns
    #[arg(long, requires = "unique_by")]
    equal_nulls: bool,
    /// Give a column the type int64, double, decimal(P,S) or text, if no value changes; may be repeated
    #[arg(long = "type", value_name = "COLUMN=TYPE")]
    types: Vec<GivenType>,
}

#[derive(Args)]
#[command(after_help = DELETE_EXAMPLES)]
pub struct Delete {
    #[command(flatten)]
    table: RewriteFlags,
    /// The rows to remove, in SQL over the table's columns, or else over its partitions
    #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
    condition: String,
    /// Does nothing, since each file's rows keep their order
    #[arg(long, hide = true, value_name = "KEY,...", value_delimiter = ',', action = clap::ArgAction::Set)]
    by: Vec<KeyRequest>,
}

#[derive(Args)]
struct RewriteFlags {
    /// The table's folder or prefix, or with --catalog, its NAMESPACE.NAME
    #[arg(value_name = "TABLE", value_hint = clap::ValueHint::DirPath)]
    output: String,
    /// The new files' compression [default: zstd]
    #[arg(long, value_name = "CODEC", value_parser = flags::compression())]
    compress: Option<Compression>,
    #[command(flatten)]
    run: RunFlags,
    #[command(flatten)]
    catalog: CatalogFlags,
}

struct Rewriter {
    started: Instant,
    address: Address,
    client: Client,
    display: Display,
    run: RunFlags,
}

impl RewriteFlags {
    fn open(self, by: Vec<KeyRequest>) -> anyhow::Result<(Rewriter, Rewriting)> {
        let (started, run) = (Instant::now(), self.run);
        let address = self.catalog.address(&self.output, None)?;
        let display = Display::new(
            Work::Sort,
            address.folder().unwrap_or(&Location::any_bucket()),
        );
        let how = Rewriting {
            by,
            compression: self.compress,
            file_bytes: run.file_size,
        };
        let client = run.client(&display)?;
        Ok((
            Rewriter {
                started,
                address,
                client,
                display,
                run,
            },
            how,
        ))
    }
}

impl Compact {
    pub async fn run(self) -> anyhow::Result<()> {
        let (
            Rewriter {
                started,
                address,
                client,
                display,
                run,
            },
            files,
        ) = self.table.open(self.by)?;
        let how = Compaction {
            files,
            condition: self.condition,
            unique_by: self.unique_by,
            has_equal_nulls: self.equal_nulls,
            types: self.types,
        };
        let lake = Lake::open(&client, &address).await?;
        if run.dry_run {
            print_plan(
                Box::pin(lake.preview_compact(&how, run.options())).await?,
                &display,
                run.json,
            );
            return Ok(());
        }
        let changed = display
            .during(Box::pin(lake.compact(&how, run.options())))
            .await?;
        let summary = Summary::new(&changed, started);
        match (run.json, changed.sorts.is_empty()) {
            (true, _) => figures::print_json(&summary),
            (false, true) if how.types.is_empty() => {
                println!("Nothing to compact: each partition is one sorted run.")
            }
            (false, true) => {
                println!("The columns have those types, and no file had to be rewritten.")
            }
            (false, false) => summary.print("Compacted", &changed),
        }
        Ok(())
    }
}

impl Delete {
    pub async fn run(self) -> anyhow::Result<()> {
        let (
            Rewriter {
                started,
                address,
                client,
                display,
                run,
            },
            how,
        ) = self.table.open(self.by)?;
        let (lake, condition) = (Lake::open(&client, &address).await?, &self.condition);
        if run.dry_run {
            print_plan(
                Box::pin(lake.preview_delete(condition, &how, run.options())).await?,
                &display,
                run.json,
            );
            return Ok(());
        }
        let changed = display
            .during(Box::pin(lake.delete(condition, &how, run.options())))
            .await?;
        let summary = Summary::new(&changed, started);
        if run.json {
            figures::print_json(&summary);
        } else if changed.sorts.is_empty() && changed.removed_files == 0 {
            println!(
                "Nothing to delete: the table has no such row{}.",
                summary.bill.price_clause()
            );
        } else {
            println!(
                "Deleted {} in {}{}: rewrote {}, and took out {} whole.",
                human::count(changed.removed, "row"),
                human::seconds(summary.seconds),
                summary.bill.price_clause(),
                human::count(changed.input_files, "file"),
                human::count(changed.removed_files, "file"),
            );
            println!("Older snapshots keep those rows until `skysort expire` removes them.");
            summary.print_table();
        }
        Ok(())
    }
}
