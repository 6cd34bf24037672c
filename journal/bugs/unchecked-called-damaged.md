# Parts that were too much to download were called damaged

- **Found by:** two independent testers (models).
- **How it showed:** On a store that keeps no CRC-32, a resume made all sound parts beyond the first GiB again. `sort`, `clean` and `cancel` called an untouched result of 1.15 GB damaged, if 0.1.0 had made it or `aws s3 sync` had restored it.
- **Cause:** A check that had downloaded its most gave the same verdict as one that had found damage. And a resumed driver had no receipts, though the workers' records hold them.
- **Fix:** "Unread" is a verdict of its own. A resume takes the receipts from the records, and workers read what is left. A finished result is reported with a note that says how many files are known only by their sizes, and names `verify`; the mark of its clean-up then vouches for no ETags. While intermediates could still mend a part, `clean` and `cancel` delete nothing, and name the `sort` that finishes the check.
- **Test:** `a_resume_neither_downloads_nor_makes_again_parts_that_have_no_crc` and `a_result_that_is_too_much_to_download_is_not_called_damaged` in `crates/cli/tests/jobs/read_back.rs`.
- **Cost:** Reasoned: a resume in the last pass reads its earlier workers' records once more, about 13 MB and 10 s at 10 TB. That takes the place of a HEAD of each part.
