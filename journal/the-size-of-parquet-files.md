# The size of Parquet files

Files came out at two thirds of `--file-size`. The planner took a result to be as small as its compressed input, or 4.2 times smaller than plain text.

| option | verdict |
| --- | --- |
| another constant | It would suit one kind of data |
| encode the survey's sample | Reasoned, not built. 256 kB of unsorted rows have neither full dictionaries nor the result's order |
| end each file at its size | Reasoned, not built. It is exact, but a cell would have several files |
| one sorter in eight encodes up to 32 MiB of its sorted run, and the last stage is cut by that ratio | Built. Only a job with `--file-size` pays for it |

The least, mean and largest file as a share of `--file-size 8MB`, measured on generated clicks:

| input | 2133117a | with specimens |
| --- | --- | --- |
| 800 MB of JSON Lines in gzip | 0.67, 0.67, 0.67 | 0.97, 0.98, 0.98 |
| 400 MB of CSV, or the same as Parquet | 0.95, 0.96, 0.96 | the same |

The constant had been fitted to these clicks, hence the second line. Files still come out smaller under `--unique`, and where rows compress better beside those of other runs.
