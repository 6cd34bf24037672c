# Bytes after the cut of a gzip file became rows

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--allow-cut-files`, 4 KiB of zeros gave 1,200 rows that were never written, and a second member a few.
- **Cause:** Any early end counted as a cut.
- **Fix:** A member that ends early is damaged if it ends in four zeros, or has the header of another in it.
- **Limits:** Up to three zeros, or other garbage that happens to inflate, cannot be told from the stream.
- **Test:** `test_bytes_after_a_cut_give_no_rows`, in `tests/interop/test_columns_text.py`.
- **Cost:** One search of the stored bytes. A cut file of 1 GB has such a header by chance about once in 200 (reasoned).
