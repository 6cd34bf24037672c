# Listing many files overloads a small server

- **Found by:** an independent tester (a model).
- **How it showed:** On a MinIO of six threads, `sort --dry-run` took 286 and 415 s for 135,000 files, which a plain client lists in 8 to 18 s (measured).
- **Cause:** Ranges are listed over 64 connections, whose pages overlap, and slow pages are asked for again. Nothing lowers that number when pages grow slower (reasoned).
- **Not fixed:** No fix has been tried. The number of connections, and of listing workers, would have to follow the time that a page takes.
- **Test:** `many_connections_list_a_small_server_about_as_soon_as_one` in `crates/engine/src/worker/list/tests.rs` is expected to fail: 977 s against 84 s (simulated).
