# A stand-in on one machine acknowledged writes that a power cut could lose

- **Found by:** a model that read the docs, which stated it as a limit.
- **How it showed:** A trace of its system calls has no sync between an upload's bytes and the answer (measured). No power was cut.
- **Cause:** Only a fleet's stores waited for their disks. That kept one machine's benchmarks free of its disk's speed, at the expense of anyone who kept objects there.
- **Fix:** Every store syncs the blob, its folder and the journal before it answers. `--no-sync` is for clouds that are thrown away: `demo`, the benchmarks,
  and the tests whose timing was set without syncs.
- **Test:** `test_one_machine_acknowledges_a_write_only_once_it_is_on_the_disk` in `tests/interop/test_stand_in.py`.
- **Cost** (measured): none that showed. A sort of 4 GB by 16 workers on the stand-in's default links took 14.3 s before (13.4 to 14.9) and 14.3 s after (14.0 to 14.3):
  medians of three alternate runs on 32 cores. A slower disk will cost more.
