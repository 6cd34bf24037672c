# Latin-1 text was refused as zlib, ORC or Brotli

- **Found by:** an independent tester (a model). The fix for compressed bytes that were sorted as lines had caused it.
- **How it showed:** Latin-1 text with a control byte was refused if it started with `x^` or `ORC`, or was named `*.br` (measured).
- **Cause:** One control byte was enough to make those signs count.
- **Fix:** With no NUL and at most four kinds of control byte, `x^` counts only if the bytes inflate, `ORC` does not, and `.br` counts only if the bytes are one whole stream of Brotli.
- **Test:** `latin_1_with_a_control_byte_is_text_however_it_starts` in `crates/cli/tests/jobs/text_doubts.rs`.
- **Wrong guess:** At first any such `*.br` under 512 bytes was refused, since Brotli has no signature. `short_latin_1_that_is_named_br_is_text` in `text_signs.rs` shows that. That a
  stream starts rightly proves nothing: `;` alone is a whole one.
- **Cost** (reasoned): Such a file is decompressed once, up to 4 KiB. A Brotli file that is cut short after a few dozen bytes may pass for text.
