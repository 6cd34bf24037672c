# After one late upload a sorter stayed a quarter slower

- **Found by:** a developer (a model), in the simulator's log.
- **How it showed:** 10 TB in key order took 171 s, where an earlier build took 151 (simulated). Three sorters of 2,000 ended 20 s after the others, and a band waits for every run. Their records show 55 MB/s from one late upload on, where the others keep 75.
- **Cause:** A sorter reads a second split while its download is slow. It looked only at the end of each half second whether it was waiting for the store, so a wait for memory that had just ended passed for a slow file. Two runs that arrive together also leave together, and the download then waits for their memory again. At 1.35 times the usual time it was too quick to be replaced.
- **Fix:** A download counts as slow only if it has waited for the store throughout. The real worker and the simulated one share that code.
- **Wrong guess:** That second tries of uploads were the cause, as on 2,000 small workers. With those mended the job took 175 s.
- **Test:** `a_wait_for_memory_is_no_slow_file_though_it_has_just_ended`, in `crates/engine/src/worker/idle_link.rs`. That job takes 152.5 s, just as it does with no second splits at all (simulated, seed 1101, at daf90996).
- **Cost:** Five looks in each half second, where there was one. It has not been seen or timed on real processes.
