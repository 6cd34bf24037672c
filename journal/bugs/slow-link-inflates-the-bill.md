# A slow or stalled laptop link made the bill over twice the truth

- **Found by:** two independent testers (models).
- **How it showed:** With 150 workers behind 128 kbit/s, `sort` reported 224 to 263% of the true GB-seconds. After one stall of 20 s it reported 269% (measured).
- **Cause:** A reply that came over 10 s after its worker's own count was taken for a frozen worker, and all that time was billed. But it had waited on the driver's link.
- **Fix:** The lease's renewals cross the same link. The driver's clock counts for a worker only if they have been prompt for all of its life. A command with no lease takes the worker's own count.
- **Test:** `a_late_reply_shows_a_freeze_only_on_a_link_that_is_known_to_be_prompt` in `crates/core/src/attempts/tests.rs`. Both testers' scripts now give 100% (measured).
- **Cost:** A real freeze after a worker's last report is not seen while the link or the store is slow (reasoned).
