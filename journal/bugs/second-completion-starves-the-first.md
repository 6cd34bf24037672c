# A joined file on a slow server stopped its job for good

Mended in 0.12.0.

- **Found by:** an independent tester (a model). The very slow case was a known issue.
- **How it showed:** One completion needed 43 s under `--patience 60s`. The job stopped, and so did each resume.
- **Cause:** A second try began after 4 s, and each time-out replaced it, so two always shared the server. The driver also copied the joiner for being slow. And a completion that outlasts the patience by itself met the same name each time.
- **Fix:** The tries beside a completion or a copy of 5 MiB or more run for a few harmless silences, and then for a quarter of its time. A joiner that keeps its record is never copied.
  A joined file or a part of one piece whose completion takes four fifths of its worker's patience aborts its upload, and begins again as its next edition. A streamed file does so once a joiner has taken it over.
- **Tests:** `later_tries_never_starve_a_slow_completion` in `crates/store/src/policy/tests.rs`, `a_joiner_that_waits_for_the_store_is_not_copied` in the scheduler's, and `test_a_joined_file_on_a_very_slow_server_does_not_stop_its_job`, which was expected to fail.
- **On real processes:** With a server that needs 162 s, the job took 67 s and passed `verify --input`. It left one edition and no open upload (measured, once).
- **Cost:** A completion that hangs at a slow server waits longer for a try that is given enough time: up to 50 s where the work takes 8. A store that is this slow everywhere is tried under three names before the job stops.
- **Wrong guess:** I first put the copying of the pieces on trial. In the stand-in and the simulator a copy loads only its source's server, so that changed nothing.
