//! Sound input that is still refused.

use bytes::Bytes;

use crate::support::*;

#[test]
#[should_panic(expected = "known issue")]
fn results_whose_columns_got_different_types_are_merged() {
    let weeks = ["id,coupon,price\n1,,5\n", "id,coupon,price\n2,7,5.5\n"];
    let results = weeks.map(|text| JOB.sort("id", &[Bytes::from(text)]).unwrap());
    let merged = JOB.sort("id", &results);
    assert!(merged.is_ok(), "known issue: {:?}", merged.err());
}
