//! Text that is still read in one of two ways in silence. Each test passes once it is read rightly
//! or refused, and must then lose its `should_panic`.

use crate::text_doubts::{cat, world_with};

#[test]
#[should_panic(expected = "known issue")]
fn a_row_may_equal_a_header_of_numbers() {
    let world = world_with(&[("in", "0,1\n2,3\n0,1\n")]);
    world.run("sort in out --by 1 --header");
    assert!(!world.names("out/_manifest").is_empty(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn codes_that_look_like_durations_need_no_option() {
    let text = "code,n\nP1M,1\nP2W,2\n";
    let world = world_with(&[("in", text)]);
    let error = world.run("sort in out --by code").err;
    assert!(!error.contains("duration"), "known issue: {error}");
    assert_eq!(cat(&world, "out"), text);
}
