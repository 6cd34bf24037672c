# Drivers that died after one write were replaced for ever

- **Found by:** an independent tester (a model).
- **How it showed:** `sort --patience 10s` was silent after 150 s and 14 drivers.
- **Cause:** Only a driver that lived on judged the relay's endurance, and each bulletin renewed the watcher's patience.
- **Fix:** A driver judges it before its first write, which then holds the end. That works with nobody watching, too.
- **What failed:** At first this ended a job that was getting on, since its drivers died before they told of that. Such news now goes out at once.
- **Test:** `a_sort_ends_if_each_of_its_drivers_dies_at_its_first_bulletin`, in `crates/cli/tests/jobs/cloud_driver.rs`.
- **Cost:** None.
