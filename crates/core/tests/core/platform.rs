//! What follows from a platform's speeds.

use skysort_core::platform::Platform;

#[test]
fn a_small_part_is_copied_only_where_the_link_is_slow() {
    let quick = Platform::lambda(2000, 2 << 30, 900.0);
    let slow = Platform {
        link_bytes_per_s: f64::from(128 << 10),
        ..quick
    };
    assert!(!quick.copies(280e3));
    assert!(quick.copies(2e6));
    assert!(slow.copies(280e3));
}
