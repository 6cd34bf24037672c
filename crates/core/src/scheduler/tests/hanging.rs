//! Workers that hang at their memory limit, and so only fall silent.

use super::*;
use crate::platform::MemorySizes;

const SMALLEST: u64 = 384 << 20;

fn rig(cells: u32, workers: u32) -> Rig {
    let mut rig = Rig::new(cells, workers);
    rig.scheduler.platform.smaller_sizes = MemorySizes::below(2 << 30);
    rig.scheduler.config.memory_bytes = SMALLEST;
    rig.scheduler.patience = Patience::new(100 * PATIENCE, 45 * PATIENCE, TUNING);
    rig
}

fn sizes_mib(rig: &Rig) -> Vec<u64> {
    Vec::from_iter(rig.invoked.iter().map(|it| it.launch.memory_bytes >> 20))
}

#[test]
fn a_cell_moves_up_a_size_at_its_second_silence() {
    let mut rig = rig(1, 1);
    while rig.invoked.len() < 5 {
        rig.run(1.0);
    }
    assert_eq!(sizes_mib(&rig), [384, 384, 512, 512, 640]);
}

#[test]
fn it_does_at_once_if_its_silent_worker_times_out_but_not_if_that_is_killed() {
    for (error, mib) in [("Task timed out after 20 seconds", 512), ("killed", 384)] {
        let mut rig = rig(1, 1);
        rig.run(20.0);
        rig.reply(0, Reply::Died(error.to_owned()));
        rig.run(1.0);
        assert_eq!(sizes_mib(&rig), [384, mib], "{error}");
    }
}
