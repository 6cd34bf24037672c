//! `skysort expire` and `register`, which start no worker.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clap::Args;
use serde::Serialize;
use skysort_engine::result::key::Timestamp;
use skysort_engine::{Client, ErrorKind, Location, units};
use skysort_lake::{Address, Expired, Expiry, Lake};
use tokio::time::Instant;

use super::CatalogFlags;
use crate::figures::{self, Bill};
use crate::flags::{AccessFlags, WorkerFlags};
use crate::human;
use crate::progress::{Display, Work};

const EXPIRE_EXAMPLES: &str = "\
Examples:
  skysort expire s3://lake/clicks/ --older-than 7d --dry-run
  skysort expire s3://lake/clicks/ --older-than 0s --rejected

The current snapshot stays, and so does each that a branch or a tag holds. A query or a command that is still
reading an expired snapshot fails, so leave them time. If this command is stopped, run it again.";

const REGISTER_EXAMPLES: &str = "\
Examples:
  skysort register s3://lake/clicks/ web.clicks --catalog https://catalog.example.com
  skysort register s3://lake/clicks/ web.clicks --catalog https://glue.us-east-1.amazonaws.com/iceberg --sigv4 glue

No file moves. From then on every command needs the table's name and --catalog, and refuses the folder.
First stop any other engine that writes to the folder.";

#[derive(Args)]
#[command(after_help = EXPIRE_EXAMPLES)]
pub struct Expire {
    /// The table's folder or prefix, or with --catalog, its NAMESPACE.NAME
    #[arg(value_name = "TABLE", value_hint = clap::ValueHint::DirPath)]
    output: String,
    /// The age, such as 7d or 12h, or the time, such as 2026-12-01, up to which snapshots and the records of sorts go
    #[arg(long, value_name = "TIME", value_parser = parse_cutoff)]
    older_than: SystemTime,
    /// Delete the bad rows that those sorts have set aside, too
    #[arg(long)]
    rejected: bool,
    /// Say what would go, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AccessFlags,
    #[command(flatten)]
    catalog: CatalogFlags,
}

#[derive(Args)]
#[command(after_help = REGISTER_EXAMPLES, mut_arg("catalog", |it| it.required(true)))]
pub struct Register {
    /// The table's folder or prefix
    #[arg(value_name = "TABLE", value_hint = clap::ValueHint::DirPath, value_parser = Location::parse_output)]
    output: Location,
    /// Its name in the catalog, whose namespace must exist
    #[arg(value_name = "NAMESPACE.NAME")]
    name: String,
    /// Print the outcome as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AccessFlags,
    #[command(flatten)]
    catalog: CatalogFlags,
}

/// Reads an age or a time, which is in UTC unless it has a zone.
fn parse_cutoff(text: &str) -> Result<SystemTime, String> {
    let now = SystemTime::now();
    let cutoff = match (units::parse_time(text), Timestamp::parse(text.as_bytes())) {
        (_, Some(time)) => {
            UNIX_EPOCH + Duration::from_nanos(time.nanoseconds.clamp(0, u64::MAX.into()) as u64)
        }
        // A lone `m` is minutes, and `M` months. The library's reading would expire half a year's snapshots for `6m`.
        (Ok(_), _)
            if text
                .split(|it: char| !it.is_alphabetic())
                .any(|unit| unit == "m") =>
        {
            return Err(format!(
                "`{text}` could be minutes or months; write `min` or `months`"
            ));
        }
        (Ok(age), _) => now.checked_sub(age).unwrap_or(UNIX_EPOCH),
        _ => {
            return Err(format!(
                "`{text}` is no age such as 7d, and no time such as 2026-12-01"
            ));
        }
    };
    match cutoff > now {
        true => Err(format!(
            "`{text}` is in the future; for all that has passed, write 0s"
        )),
        false => Ok(cutoff),
    }
}

fn client(access: AccessFlags, address: &Address) -> std::io::Result<Client> {
    let display = Display::new(
        Work::Sort,
        address.folder().unwrap_or(&Location::any_bucket()),
    );
    access.client(WorkerFlags::default(), display)
}

impl Expire {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Json<'a> {
            #[serde(flatten)]
            expired: &'a Expired,
            seconds: f64,
            #[serde(flatten)]
            bill: Bill,
        }
        let (started, address) = (Instant::now(), self.catalog.address(&self.output, None)?);
        let client = client(self.access, &address)?;
        let how = Expiry {
            cutoff: self.older_than,
            takes_rejected: self.rejected,
            is_preview: self.dry_run,
        };
        let expired = &Lake::open(&client, &address).await?.expire(how).await?;
        let bill = Bill::new(&expired.bill, expired.location.starts_with("s3"));
        match self.json {
            true => figures::print_json(&Json {
                expired,
                seconds: started.elapsed().as_secs_f64(),
                bill,
            }),
            false => print_expired(expired, self.dry_run),
        }
        Ok(())
    }
}

fn print_expired(expired: &Expired, is_preview: bool) {
    let [expire, delete] = if is_preview {
        ["Would expire", "delete"]
    } else {
        ["Expired", "deleted"]
    };
    println!(
        "{expire} {}, and {delete} {}: {} of rows, {} of bad rows, and {} of manifests and records.",
        human::count(expired.snapshots, "snapshot"),
        units::bytes(expired.bytes),
        human::count(expired.files, "file"),
        expired.rejected_files,
        expired.other_files,
    );
    let kept = &expired.kept;
    for name in &kept.references {
        println!(
            "The branch or tag `{}` keeps an old snapshot, with all its rows.",
            human::printable(name)
        );
    }
    if kept.young_snapshots > 0 {
        let snapshots = human::count(kept.young_snapshots, "earlier snapshot");
        println!("Dated after --older-than, and kept with all their rows: {snapshots}.");
    }
    if kept.rejected_files > 0 {
        let files = human::count(kept.rejected_files, "file");
        println!("Bad rows stay in {files}. --rejected deletes those that are old enough.");
    }
    if kept.outside_files > 0 {
        let files = human::count(kept.outside_files, "file");
        println!("Left alone, outside the table's folders: {files} that no kept snapshot lists.");
    }
    for output in &kept.open_jobs {
        println!(
            "The sort in {output} may yet be committed, so its rows stay. To end it, run `skysort cancel` on it, and expire again."
        );
    }
    for output in &kept.unknown_sorts {
        println!(
            "Nothing in this table accounts for the sort in {}, so it stays, with any rows. It may be another table's, or of a commit that has yet to be restored. If it is neither, delete that folder.",
            human::printable(output)
        );
    }
    for (folder, record) in &kept.unlisted_folders {
        let [folder, record] = [folder, record].map(|it| human::printable(it));
        println!(
            "The table once wrote to {folder}, which could not be listed, so rows may stay there. If it is gone, delete {record}."
        );
    }
    if kept.old_versions {
        println!(
            "The bucket keeps old versions of deleted files. They are too young or another writer's, or it has refused to remove them."
        );
    }
}

impl Register {
    pub async fn run(self) -> anyhow::Result<()> {
        let Some(Address::Rest(target)) = self.catalog.address_in_catalog(&self.name, None) else {
            return Err(ErrorKind::Usage.error("register needs --catalog").into());
        };
        let address = Address::Folder(self.output);
        let client = client(self.access, &address)?;
        let registered = Lake::open(&client, &address)
            .await?
            .register(&target)
            .await?;
        if self.json {
            figures::print_json(&registered);
            return Ok(());
        }
        let verb = if registered.already {
            "Already registered"
        } else {
            "Registered"
        };
        let [location, name] = [&registered.location, &self.name].map(|it| human::printable(it));
        println!("{verb} {location} as {name}. From now on, name it so with --catalog.");
        Ok(())
    }
}
