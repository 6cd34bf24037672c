# A job's description, `resume` and the library

## The problem

A driver in the cloud must get a job from the laptop and hand it on, and a row transform, partitions and tables each add options.
At 73652c9e a job had no type of its own:

- `layout`, `table` and `compression` stood side by side in seven structs. Two of them checked that the three fit each other.
- What the user asked for stood in three shapes: the command line's flags, the driver's `SortRequest`, and a session's `Request`,
  which held only "what the job's record does not show". `status` put the command together again from a session and the job's record, and left out `--file-size`.
- A resume needed the whole command, and listed the input from the laptop: 87 MB for 200,000 files (measured before this work).

## What a job is

| option | for | against |
| --- | --- | --- |
| one type for what is asked and what is pinned | one name | every field is optional before the survey and certain after it. Workers would unwrap guesses |
| **two types: `JobSpec` is asked, `Form` is pinned** | each is whole, and a `Form` cannot hold a table without rows | the survey maps one to the other |
| `JobSpec` with an enum for fixed-width or table in each of its four parts | no conflicts inside a part | conflicts between the parts remain, and they are the usual ones, such as `--by` with `--record-size` |

The second was built; the others were reasoned, not built. `JobSpec` is flat, each field is one option, and `layout()` refuses fields that do not fit
with a typed `Conflict`. Those checks were in the command line, where a library's caller would have missed them. `Form` is stored with the bytes
that the three fields had, so the golden files did not change.

`table::Request` remains, as a view of the spec for the `tables` crate. It is made in one place.

## How `resume` notices changed input

| option | why not |
| --- | --- |
| only the workers' `If-Match` | it misses a file that was replaced after it was read, and any new file |
| a worker lists before the driver joins the job, as `sort` does | after a prompt resume the old workers hold every slot of `--workers`. `sort` then lists from the laptop, which is the cost to be rid of |
| compare just before the commit, when slots are free | the job is paid for before it is refused. Worse, it then has all its parts, and such a job can be neither cancelled nor restarted |
| compare after the commit | a manifest stands for input that had changed |
| **the leader runs the comparison as an attempt of the job** | chosen |

All but the last were reasoned, not built. My wrong guess was that a run of one listing step would stop or lose the adopted workers of the passes.
The scheduler already had the role `Stray` for them: it follows their records and counts their slots, and the next run adopts them again.
So the comparison waits for a slot, keeps to `--max-cost`, survives a lost reply and is in the bill, with no code of its own for any of that.
It costs one invocation before the passes go on.

`resume` takes the last run's `--max-cost`, where the command that `status` prints leaves it out. A command with no limit on its line must not
lift one in silence. The job's record gained the sample's ratios, so that the error for the limit can still name one that is enough.

## Crates

`store` was split off: it imported one function from the rest of the engine. Two other splits were looked at and not made.

- **The core** has cycles between `formats`, `input`, `names`, `planner` and `stage`, because the job's record holds the plan and the input.
  Splitting it into formats, kernels and control would move a dozen types and settle nothing while the exchange is still being changed.
- **The worker** shares the survey and the commit with the driver, and the driver is about to run in a function. That boundary has not settled.

The command line imports only from the engine, which its `Cargo.toml` enforces. Errors have a kind and typed remedies. About fifty messages of
the libraries still name an option by its flag, mostly in `tables`. `JobSpec` says which field each flag is.

## What went wrong

The commit that added `JobSpec` passed the simulator's input without `s3://`, so every simulated job looked for a local folder. It also left
`Filter` without defaults, so a spec in JSON had to have both lists of patterns. I had run only the job tests.
