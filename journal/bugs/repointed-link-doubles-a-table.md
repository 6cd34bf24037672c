# `append` took every file again once INPUT's link led to another disk

- **Found by:** an independent tester (a model).
- **How it showed:** INPUT was `raw -> disk1/raw`. The folder moved and the link followed, or the folder took the link's place. The same command doubled the table, with exit 0. So did 0.7 and 0.8.0.
- **Cause:** Files are noted by their real paths. The path that the user named was nowhere.
- **Fix:** The table notes where each link in INPUT's path led. If one leads elsewhere, the files there are compared with their namesakes, by size and CRC.
  The folder has moved if most of those bytes are the same. Its files are then known, and one that differs is refused as changed.
- **Wrong guess:** That the named path could simply be noted too. `current -> week7/` often has last week's names, and those files would be refused. And that each file could be judged alone:
  an edit after a move would be doubled, and a small file that is the same each week left out.
- **Limits:** A link is known from the first commit of 0.9.1 that goes through it. If a next week's folder mostly repeats an earlier one's names and bytes, it counts as that folder, as it would without a link, unless its path has another `name=value`.
- **Test:** `tests/interop/test_iceberg_links.py`.
- **Cost:** Each run reads the moved files for their CRCs, as it does any local file whose inode has changed.
