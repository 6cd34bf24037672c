# Options that were lost in silence

## The problem

`--by user --by hour --unique` sorted by `hour` alone, and dropped distinct rows with exit 0. `--type cart.price=double` left the field as it was, and added a column of nulls (both measured).

## Given twice

Every option with one value took its last, so that advice could be added to a command.

| option | verdict |
| --- | --- |
| join repeated `--by` | Advice such as `--by x:text` would then add a key, and leave the first to fail again. |
| refuse every repeat | Breaks scripts that override a default such as `--workers`, which the docs promised, and no record is at stake there. |
| **refuse the options that name a key** | Chosen: `--by`, `--key-offset`, `--key-size`, and `cat`'s `--key`, `--from` and `--through`. Only there may a user mean both. |

## A nested `--type`

A name with a dot is a path unless a sampled record has a column of that very name. A later column of that name takes the type too.

A path that types nothing fails the job when its last pass begins. A sample cannot tell, since the field may be rare. To add the field as nulls, as a top-level name does, was not built:
a split that has only `"items":null` cannot know whether that is an object or a list, and a wrong guess would turn the column into JSON. A merge gives a missing field nulls anyway.

## The other options

All were read, and the doubtful ones tried.

- Two `--type` for one folder column of Parquet input took the first. They are refused, as for text.
- A resume ignored another `--file-size`. It is refused. `--passes` and `--prefer` choose only the plan, which a resume keeps, and change no record or promise.
- Left: options for AWS beside local paths, and `--type`, `--separator` or `--quote` beside an input that is a result with no rows. They have nothing to act on.
