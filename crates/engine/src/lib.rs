//! Sorts tables and fixed-width records: in S3 on Lambda workers, or in local files on this machine.
//! The `skysort` program is one user of this library.
//!
//! A [`JobSpec`](spec::JobSpec) says what to sort. A [`Client`] sees that job to its end, and
//! returns its [`Manifest`](result::Manifest). The client keeps nothing of its own, so any other can
//! [resume](Client::resume) the job, or [look at it](Client::job).
//!
//! ```no_run
//! use skysort_engine::spec::JobSpec;
//! use skysort_engine::{Client, Settings, SortOptions};
//!
//! # async fn week() -> Result<(), Box<dyn std::error::Error>> {
//! let mut spec = JobSpec::new(["s3://lake/raw/"], "s3://lake/week51/");
//! spec.order.by = vec!["user_id".parse()?, "ts:desc".parse()?];
//! spec.sink.to_parquet = true;
//! let options = SortOptions { max_dollars: Some(20.0), ..SortOptions::default() };
//!
//! let client = Client::new(Settings::default(), |_event| {}, Default::default());
//! let sorted = client.sort(&spec, options).await?;
//! println!("{} rows for ${:.2}", sorted.manifest.records, sorted.bill.dollars());
//! # Ok(())
//! # }
//! ```
//!
//! An [`Error`] has a stable [`ErrorKind`], says whether the job can be resumed, and lists the
//! [`Remedy`]s that would get past it.
//!
//! Local workers are processes of [`Settings::program`], which must call [`worker::serve_stdio`]
//! when its argument is `worker`. `cargo run -p skysort-engine --example sort_csv` runs a program
//! that is its own worker.

mod columns;
mod commit;
pub mod doctor;
mod driver;
mod error;
mod fate;
mod footers;
pub mod invoker;
pub mod runtime;
mod sifting;
pub mod taken;
pub mod worker;

pub use driver::Upgrade;
pub use driver::{
    Check, Cleaned, Client, CloudDrivers, Content, Driver, Environment, Event, Fleet, FolderLevel,
    GenerateRequest, Generated, JobHandle, KeyBounds, Listed, Preview, Progress, ResultFiles,
    S3Address, Settings, SortOptions, Sorted, Standing, State, Status, Verification, Verified,
};
pub use error::{Error, ErrorKind, Remedy, Result};
pub use skysort_core::{cost, dataset, shell, word};
pub use skysort_store::{self as store, Location, aws, http};
pub use skysort_units as units;
pub use worker::list::Inputs;

/// What to sort, and how: a [`JobSpec`](spec::JobSpec) and the types of its fields.
pub mod spec {
    pub use skysort_core::input::{Filter, Glob};
    pub use skysort_core::records::{Keys, Ties};
    pub use skysort_core::spec::{Conflict, JobSpec, Order, Sink, Source, SourceFormat, Transform};
    pub use skysort_core::table::{
        BadRowLimit, ColumnType, Compression, Format, GivenType, KeyRequest, KeyType,
        PartitionRequest, Quote, Separator,
    };
}

/// What a sort leaves: its [`Manifest`](result::Manifest), and how its files and keys are read.
pub mod result {
    pub use skysort_core::facts::{REJECTED, Rejected};
    pub use skysort_core::form::Form;
    pub use skysort_core::formats::manifest::{File, Manifest, Overview};
    pub use skysort_core::names::MANIFEST;
    pub use skysort_core::records::{Checksum, Fixed, Layout, Totals};
    pub use skysort_core::table::{Column, Key, Partition, Period, Table, key};
    pub use skysort_tables::{Calendar, columns, key_columns};

    pub use crate::footers::read_statistics;
}

/// What the store holds of a job: its record, its outcome, and the sessions of its drivers.
pub mod job {
    pub use skysort_core::attempts::{Incident, Setback, quantile, setbacks};
    pub use skysort_core::formats::job::{Cause, Failure, Job, Outcome};
    pub use skysort_core::formats::sealed::unseal;
    pub use skysort_core::formats::session::Counts;
    pub use skysort_core::formats::session::{
        AttemptEntry, Fate, Hold, Limit, Limits, Reason, Request, Session,
    };
    pub use skysort_core::input::{Files, InputFile, Share, is_hidden, is_part};
    pub use skysort_core::names::{Generation, JobId, RECORDS, WORK};
}

/// How a job is done: its [`Plan`](plan::Plan), what that should take, and how far it has come.
pub mod plan {
    pub use skysort_core::formats::frame::Codec;
    pub use skysort_core::plan::Plan;
    pub use skysort_core::planner::{
        Encoding, Forecast, MAX_PASSES, Prefer, SUGGESTED_SCRATCH_BUCKETS,
    };
    pub use skysort_core::platform::Platform;
    pub use skysort_core::scheduler::{PassProgress, Tuning};
    pub use skysort_core::step::Kind;
}
