//! `skysort status` of an Iceberg table.

use std::cmp::Reverse;

use skysort_engine::result::Key;
use skysort_lake::{Extent, TableStatus};

use crate::status::row;
use crate::{figures, human};

/// So many of the partitions that `compact` would rewrite are named. `--json` has all.
const MOST_PARTITIONS: usize = 10;

pub fn print(table: &TableStatus) {
    row(
        "Table",
        table.metadata.as_ref().unwrap_or(&table.location).clone(),
    );
    let columns = table
        .columns
        .iter()
        .map(|it| format!("{} {}", it.name, it.column_type));
    row("Columns", Vec::from_iter(columns).join(", "));
    if !table.by.is_empty() {
        row("Order", Key::list(&table.by));
    }
    let data = figures::data(table.all.records, table.all.bytes);
    row(
        "Data",
        format!("{data} in {}", human::count(table.all.files, "file")),
    );
    let pieces = |it: &Extent| it.sorted_runs + 2 * it.unsorted_files;
    let mut scattered = Vec::from_iter(table.partitions.iter().filter(|it| pieces(&it.extent) > 1));
    scattered.sort_by_key(|it| Reverse(pieces(&it.extent)));
    if table.partitions.iter().all(|it| it.values.is_empty()) {
        row("Runs", runs(&table.all));
    } else {
        let (all, sorted) = (
            table.partitions.len(),
            table.partitions.len() - scattered.len(),
        );
        row(
            "Runs",
            format!(
                "one sorted run in {sorted} of {}",
                human::count(all, "partition")
            ),
        );
        for partition in scattered.iter().take(MOST_PARTITIONS) {
            let values = partition.values.iter();
            let values =
                values.map(|(name, it)| format!("{name}={}", it.as_deref().unwrap_or("null")));
            row(
                "",
                format!(
                    "  {}: {}",
                    Vec::from_iter(values).join(", "),
                    runs(&partition.extent)
                ),
            );
        }
        if let more @ 1.. = scattered.len().saturating_sub(MOST_PARTITIONS) {
            row("", format!("  and {more} more; --json has all"));
        }
    }
    if table.delete_files > 0 {
        let files = human::count(table.delete_files, "delete file");
        row(
            "Deletes",
            format!("{files}, whose rows are still counted above"),
        );
    }
    if table.dead_bytes > 0 {
        row(
            "Dead",
            format!(
                "{} that the current snapshot does not list",
                human::bytes(table.dead_bytes)
            ),
        );
    }
    if table.rejected > 0 {
        row(
            "Rejected",
            format!(
                "{}, in the sorts' _rejected/ folders",
                human::count(table.rejected, "row")
            ),
        );
    }
    for output in &table.open_jobs {
        row("Open", output.clone());
    }
}

fn runs(extent: &Extent) -> String {
    let sorted = human::count(extent.sorted_runs, "sorted run");
    match extent.unsorted_files {
        0 => sorted,
        files => format!(
            "{sorted}, and {} in no known order",
            human::count(files, "file")
        ),
    }
}
