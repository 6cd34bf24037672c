# A report's own name, and links, still led new files into the input

- **Found by:** an independent tester (a model), who tried the fix in `bug-logs-written-into-the-input.md`.
- **How it showed:** `report` in a terminal wrote its page into the current folder, which was INPUT. `--log` made a file there through a
  linked folder or a dangling link, and the next sort committed 1,003 lines of 1,000 (measured).
- **Cause:** The report's name was chosen after the check. Other names were sought only for a file that existed.
- **Fix:** The chosen name is checked too. A new file's folder is sought among those that the walk of INPUT reaches, and dangling links
  are followed, both to and from INPUT.
- **Test:** `no_link_leads_a_new_file_into_the_input` and `a_report_that_names_itself_stays_out_of_the_input` in
  `crates/cli/tests/jobs/side_files.rs`.
- **Cost:** A command that writes a log or a report walks a local INPUT and OUTPUT once more, also if the file is new (reasoned).
