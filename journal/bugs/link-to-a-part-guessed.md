# A link to a part was not read as its manifest says

- **Found by:** an independent tester (a model), who tried the [fix of links to parts](link-to-a-part-unchecked.md).
- **How it showed** (measured): Through `latest.parquet`, a result's 4.1 joined `v=4.10/`, and `--unique` kept 100 rows of 200. A result's backslashes were doubled, and its lines got a second folder field.
- **Cause:** Readers of tables know a part's result by the job in its name, and a link has another name. Links inside an INPUT folder were not followed to a manifest at all.
- **Fix:** Every local link among the input is followed, step by step, to the first part that lies beside a manifest. The file's pinned proof names that job (`Proof::Linked`), and readers get a part's name in the link's own folder.
- **Tests:** `a_link_to_a_part_is_read_as_its_manifest_says` and `a_link_to_a_part_keeps_its_result_in_a_stored_list` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost** (reasoned): One `lstat` for each local file. Earlier versions cannot read the record of a job with such a link.
- **Wrong guess:** To pin the target in the link's place. That would lose the link's folder columns, and add the target's.
