# Durations in weeks or words, beside a stray word, or after the sample sorted as text

- **Found by:** independent testers (models). The third case was found by a developer (a model), who looked for the same mistake elsewhere.
- **How it showed** (measured): `P10W` came before `P2W`, and `10h5min` before `2h5min`. One `unknown` hid Python's durations of under 36 hours. A `1 day 02:00:00` after a sample of times like
  `03:00:00` was sorted among them. All gave exit 0.
- **Cause:** [Two](durations-sort-as-text.md) [fixes](more-durations-sort-as-text.md) listed forms one by one. Durations among times counted only if no other value was there, and only in the sample.
- **Fix:** One rule covers ISO 8601, short units and words: counts, each of a shorter unit than the last. Durations and times together need only be most of the values, of which a word that recurs counts once.
  If the sample has mostly plain times, workers refuse a duration or a time that would be out of order.
- **Tests:** `a_key_of_durations_in_weeks_or_words_is_refused`, `a_stray_word_does_not_hide_durations`, `a_duration_after_a_sample_of_plain_times_is_refused` and, for sound input,
  `text_that_only_resembles_durations_needs_no_option`, in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A key that mostly has codes such as `P3M`, or labels such as `1 Year`, needs `:text`. The rule knows English units only.
  Each value of a key of plain times is parsed in the first pass: 3 million rows of two columns took 2.2 s of CPU, and 1.5 s before (measured, test build, busy machine).
