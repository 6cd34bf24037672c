//! The worker that a plain `cargo install` builds.

/// Where the system's glibc is no newer than 2.36, the standard library needs none beyond Lambda's 2.34.
/// These are the versions that the program's own calls could add.
#[test]
fn it_needs_no_function_that_lambdas_glibc_lacks() {
    let worker = std::fs::read(env!("CARGO_BIN_EXE_skysort-worker")).unwrap();
    let text = String::from_utf8_lossy(&worker);
    for version in ["GLIBC_2.35", "GLIBC_2.36"] {
        assert!(!text.contains(&format!("\0{version}\0")), "{version}");
    }
}
