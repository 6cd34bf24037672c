# Two expiries at once left a file for good

- **Found by:** an independent tester (a model).
- **How it showed:** One listed the folders, and then read and deleted the record of another that had just committed. The file that only that record led to stayed.
- **Cause:** The listing was older than the record.
- **Fix:** It lists again until no record has appeared since before the listing.
- **Wrong guess:** That reading the records first is enough. A commit between them and the version would then have its manifests deleted as drafts.
- **Test:** `test_an_expiry_that_another_overtakes_leaves_it_no_file_that_nothing_leads_to`, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** None.
