# One refused record had a job read its input 2.5 times

Mended in 0.12.0, but for the one replacement.

- **Found by:** an independent tester (a model), and earlier by the checker when half of all requests were refused.
- **How it showed:** One worker's record was refused for 8 s. The job read 1.77 times the calm job's bytes, where 1.5 is promised.
- **Cause:** The silent worker was replaced, and that counted as a fault. So its successor and a healthy sorter each got a backup, which read a whole gzip file.
- **Fix:** Silence starts backups only once a tenth of all workers have fallen silent. A death or a slow worker still starts them.
- **Test:** `one_silence_brings_one_replacement_and_no_backups`, in `crates/core/src/scheduler/tests/copying.rs`.
- **Cost:** 10 GB with 3% of workers vanishing takes 9.2 s for 8.9, and is 9% cheaper (simulated, means of six seeds).
- **What is left:** The silent worker itself is still replaced, so its work is done twice. Its record is all that tells it from one that has vanished, and to wait for it would cost a minute for each of those.
