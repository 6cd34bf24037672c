//! A job is given up only by a record that the store has kept. Without one its driver can still
//! commit, so nothing of it may be deleted.

use crate::lifecycle::lose_a_part;
use crate::world::{SMALL_CELLS, World};

#[test]
fn a_job_is_not_given_up_by_a_record_that_the_store_loses() {
    let sort = format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB");
    for line in ["cancel @out/".to_owned(), format!("{sort} --restart")] {
        let mut world = World::cloud("");
        let expected = world.input(10_000);
        world.run_until_upload(&sort, "outcome");
        lose_a_part(&world);
        let parts = world.names("out/part-");
        assert_ne!(parts, [""; 0]);
        world.set_faults("--lose-object 100% --damage-keys outcome");
        let ran = world.run(&line);
        assert_eq!(world.names("out/part-"), parts, "{line}");
        ran.fails(1, &["outcome.json", "does not keep"]);
        world.set_faults("");
        world.run(&sort).ok();
        world.assert_result("out", &expected);
    }
}
