# `append` took every file again once INPUT's link led to another disk

- **Found by:** an independent tester (a model).
- **How it showed:** INPUT was `raw -> disk1/raw`. The folder moved and the link followed, or the folder took the link's place. The same command doubled the table, with exit 0. So did 0.7 and 0.8.0.
- **Cause:** Files are noted by their real paths. The path that the user named was nowhere.
- **Fix:** The table notes where each link in INPUT's path last led. If a command goes through one that leads elsewhere, all that was taken through it is sought there, by name, size and CRC.
  It is another folder if the old one still has a file that this lacks, or if most of the namesakes' bytes differ. It has moved if all are there and none differ, and the next commit notes the new paths. All else is refused, with a way on for each meaning.
- **Wrong guess:** That the named path could simply be noted too. `current -> week7/` often has last week's names, and those files would be refused.
- **A regression:** At first only namesakes were weighed, on every run. A second tester's small file that was the same each week was left out, and a moved file that grew doubled the rest. In the mend of that, a second move, or one back, was judged by the first place alone, and doubled the files that came between.
  A third tester's link moved on each week, and old weeks expired. A week that was long gone then passed for the original of this one, whose large unchanged file was skipped. So only the last place counts, and no missing file is outweighed. One link's clean move had also silenced the doubt about another, which doubled rows; any doubt now stops the command. No release had any of it.
- **Limits:** A link is known from the first commit of 0.9.1 that goes through it. A folder whose files mostly changed before the first run after their move passes for another, as does a copy that differs from an original that is still there.
  A next week's folder passes for a moved one if it has every file of the last week, unchanged.
- **Test:** `tests/interop/test_iceberg_links.py`. Two are expected to fail. Such a copy has the very files of a next week with one unchanged. And a week whose forerunner is deleted is in doubt even for an unchanged file with no rows, which 0.9.0 took.
- **Cost:** Each run reads the moved files for their CRCs, as it does any local file whose inode has changed.
