# Choosing the files of an input

Each of these ended with exit 0 and wrong rows, and `verify` agreed, since it chose its files by the same rule. The options that lost were
reasoned, not built.

## Patterns and results

`sort week1/ raw/ week2/ --include 'dt=2/**'` left out all of `week1/`. The only check was that some file remained in the whole job.

| option | verdict |
| --- | --- |
| refuse an emptied INPUT, and no more | safe, but the weekly merge then needs a second pattern that knows skysort's names |
| ignore patterns for everything under a result | a README beside the parts could no longer be excluded |
| **ignore them for the result's parts** | chosen |

That left `sort week1/ out/ --exclude '*0.dat'`, whose pattern would be ignored without a word. Refusing every pattern that matches some
parts would refuse `--exclude '*3*'`, meant for another INPUT, whenever a part's number has a 3. So a pattern is refused only if some parts
are all that it matches.

## Tables with logs

The log was sought only in the INPUT's own listing, Iceberg was unknown, and the error advised an `--exclude` that sorted every file.

- **The way round is gone.** Excluding `metadata/` is what anyone tries first, and it does not say that deleted rows are wanted.
- **Named files are refused too.** A list of the current files is sound only without deletion vectors, and cannot be told from a shell's `*.parquet`.
- **Parents are listed, not probed by name.** Iceberg's names hold UUIDs, and Delta Lake deletes its first commits. Each parent gets three short
  listings, all in one round.
- **A parent that may not be listed is passed over.** Refusing would stop every role that is confined to its prefix. The role that `deploy` makes may
  list whole buckets.
- Reading the logs, to sort the current rows, would need three table formats and their deletion vectors. It is the better product, and is not built.

## Options that name files

`report --out OUTPUT/_manifest.json` destroyed a result. Writing only over empty files and earlier reports would protect every file, but would break
scripts that share a log with other programs. So the check goes by what the file is: a name that jobs use, or the same inode as a file of this
command's job or input. Another job's input is not known, and is not protected.
