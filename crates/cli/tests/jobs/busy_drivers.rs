//! Cloud drivers that are busy, or that die as soon as they have spoken.

use crate::world::World;

#[test]
fn a_sort_ends_if_each_of_its_drivers_dies_at_its_first_bulletin() {
    let world = World::cloud("--concurrency 16 --kill-after-put 100% --kill-keys .bulletin");
    world.input(100);
    let ran = world.run("sort @in/ @out/ --patience 5s");
    ran.fails(1, &["in a row", "--driver laptop"]);
}
