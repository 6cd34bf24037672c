//! The end of a job, for someone who can reach only the store. `wait` gets it as `resume` does.

use crate::world::World;

#[test]
fn a_finished_result_is_given_with_no_function() {
    let world = World::cloud("--concurrency 16");
    world.input(1000);
    let sorted = world.run("sort @in/ @out/ --json").ok().json();
    let waited = world
        .run("resume @out/ --json --function absent")
        .ok()
        .json();
    assert_eq!(waited["checksum"], sorted["checksum"]);
}
