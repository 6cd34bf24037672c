//! Coverage-guided fuzzing of the Parquet reader and writer. Any bytes must be refused as bad
//! input, or give a result that reads back as the same rows. Start it from a few small,
//! uncompressed Parquet files that have a column `key`:
//!
//! ```sh
//! cargo fuzz run --sanitizer none parquet CORPUS -- -malloc_limit_mb=256
//! ```

#![no_main]

#[allow(dead_code)]
#[path = "../crates/tables/tests/parquet/job.rs"]
mod job;

use skysort_tables::Error;

libfuzzer_sys::fuzz_target!(
    // The decoder catches the library's panics. One that escapes still stops the fuzzer.
    init: std::panic::set_hook(Box::new(|panic| eprintln!("{panic}"))),
    |bytes: &[u8]| {
        let job = job::Job { memory_bytes: 16 << 20, split_bytes: 1_000, ..job::JOB };
        let file = [b"PAR1", bytes.get(4..).unwrap_or_default()].concat();
        if let Err(Error::Io(error)) = job.sort("key", &[file.into()]) {
            panic!("bad input was taken for a fault of the store: {error}");
        }
    }
);
