# A part that was itself a link went unchecked

- **Found by:** an independent tester (a model).
- **How it showed** (measured): A damaged part was sorted.
- **Cause:** The fix for links to parts looked only beside the target.
- **Fix:** A manifest beside the link comes first.
- **Test:** `a_part_that_was_moved_and_linked_back_is_checked`.
- **Cost** (reasoned): One lookup.
