# A file with another extension passed for a part

- **Found by:** an independent tester (a model).
- **How it showed:** A part that was renamed from `.dat` to `.csv` before the last check committed under its old name, with exit 0. After `gunzip` of one part of an interrupted job, no resume could make it again.
- **Cause:** The listing of the parts took any of skysort's extensions, and the tally never compared the name.
- **Fix:** The tally counts an object only under the name that the manifest gives it.
- **Test:** `a_file_with_another_extension_does_not_pass_for_a_part` in `crates/cli/tests/jobs/read_back.rs`. It was seen to fail without the fix.
- **Cost:** Reasoned: a second listing, if there is such a file. It stays, and `clean` names it.
