# `append` took every file again once INPUT's link led to another disk

- **Found by:** an independent tester (a model).
- **How it showed:** INPUT was `raw -> disk1/raw`. The folder moved and the link followed, or the folder took the link's place. The same command doubled the table, with exit 0. So did 0.7 and 0.8.0.
- **Cause:** Files are noted by their real paths. The path that the user named was nowhere.
- **Fix:** The table notes where each link in INPUT's path last led. If a command goes through one that leads elsewhere, all that was taken through it is sought there, by name, size and CRC.
  It is another folder if the old one still has a file that this lacks, or if most of the namesakes' bytes differ. It has moved if all are there and none differ, and the next commit notes the new paths. All else is refused, with a way on for each meaning.
- **Wrong guess:** That the named path could simply be noted too. `current -> week7/` often has last week's names, and those files would be refused.
- **A regression:** At first only namesakes were weighed, on every run. A second tester's small file that was the same each week was left out, and a moved file that grew doubled the rest. In the mend of that, a second move, or one back, was judged by the first place alone, and doubled the files that came between.
  A third tester's link moved on each week, and old weeks expired. A week that was long gone then passed for the original of this one, whose large unchanged file was skipped. So only the last place counts, and no missing file is outweighed. One link's clean move had also silenced the doubt about another, which doubled rows; any doubt now stops the command. No release had any of it.
- **The rule that ended it:** 0.9.1's weighing still doubled rows in four ways: a copy that lacked a file, a moved file that grew, a link that returned, and a plain run after the `--exclude` that its own error advised.
  Any verdict on a whole folder depends on which files one run sees. So now a file is the path that the user named, and is judged alone, against every place to which the link has led. The same bytes and folder values are taken, and all else is refused.
  That is the wrong guess above, with a way on: `current -> week7/` with repeated names must name its real folder.
- **Limits:** A link is known from the first run of 0.9.1 or later that goes through it. A run with nothing new now notes its links too.
- **Test:** `tests/interop/test_iceberg_links.py`.
- **Cost:** A moved file is read once for its CRC.
