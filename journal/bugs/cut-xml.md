# An answer whose XML ended early was taken for all of it

- **Found by:** an independent tester (a model).
- **How it showed:** One listing was cut once, with no Content-Length to show it. The job committed 1,200 of 2,000 records, and `verify --input`
  agreed.
- **Cause:** The SDK's XML reader takes a syntax error for the end of the document. Listings of versions, bulk deletes and error answers were read in
  the same way.
- **Fix:** Every answer that starts as XML must parse with `roxmltree`, or it counts as a cut body and is asked for again. A listing must also have as
  many keys as its `KeyCount`.
- **Limits:** A store that leaves a key out of a whole answer that agrees with itself cannot be caught: S3 has no other way to ask what a folder
  holds. `a_file_that_every_listing_omits_is_noticed` is expected to fail.
- **Test:** `an_answer_whose_xml_ends_early_is_not_believed`, which cuts each kind of answer at every byte, and
  `a_listing_with_fewer_keys_than_it_counts_is_not_believed`, in `crates/engine/src/store/s3/tests.rs`.
- **Cost:** Each XML answer is parsed twice (reasoned: a few milliseconds for a full page).
