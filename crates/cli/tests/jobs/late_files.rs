//! What slow workers store late does not lie among the parts of a result.

use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::Series;

use crate::world::{SMALL_CELLS, World};

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 500kB")
}

#[test]
fn a_late_part_of_a_cancelled_job_does_not_stay_beside_the_next_result() {
    for mut world in World::both() {
        let expected = world.input(10_000);
        world.run_until_parts(&sort());
        world.run("cancel @out/").ok();
        let restart = format!("{} --restart", sort());
        world.run_until_parts(&restart);
        let job: Job = unseal(&world.get("out/_job/000001.job.json")).unwrap();
        let late = format!("out/{}", Series::Parts.name(job.id, 1));
        world.put(&late, &expected[..100]);
        world.run(&sort()).ok();
        assert_eq!(world.names(&late), [""; 0]);
        world.assert_result("out", &expected);
    }
}
