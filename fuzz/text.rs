//! Coverage-guided fuzzing of the parsers of CSV, JSON, numbers, timestamps and headers, against
//! other parsers and at every split. The first byte chooses among them.
//!
//! ```sh
//! cargo fuzz run --sanitizer none text -- -max_len=300 -malloc_limit_mb=64
//! ```

#![no_main]

#[path = "../crates/tables/tests/text/oracles.rs"]
mod oracles;
#[path = "../crates/tables/tests/text/reading.rs"]
mod reading;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let checks = [
        oracles::csv,
        oracles::json,
        oracles::keys,
        oracles::inference,
    ];
    if let Some((&choice, rest)) = bytes.split_first() {
        checks[usize::from(choice) % checks.len()](rest);
    }
});
