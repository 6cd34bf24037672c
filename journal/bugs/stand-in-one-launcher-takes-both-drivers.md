# A driver and its standby ran on one launcher

- **Found by:** an independent tester (a model).
- **How it showed:** When the first of three launchers was killed, a detached job was abandoned, 3 times of 3 (measured).
- **Cause:** A front counts only its own offers. So the driver's front took its own launcher to be idle, and gave it the standby.
- **Fix:** A front offers a driver to its own launcher last.
- **Test:** `a_driver_starts_another_on_another_machine` in `crates/local-cloud/tests/functions/launchers.rs`, which failed without it.
- **Cost:** None. They still share a launcher if no other has room.
