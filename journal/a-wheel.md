# A wheel, and a Python package that only runs the program

At 73652c9e an analyst had to install Rust and build, and a scheduler had to parse JSON itself and guess at progress.

## What Python calls

| option | verdict |
| --- | --- |
| Bindings to the engine (reasoned, not built) | Options, their checks and the advice in errors live in the command line, and would be written again. Local workers need the program anyway. |
| The program as a child process | Chosen. A new option works from Python on the day that it lands, and a crash does not take the notebook with it. |

Importing the package and calling `sort` took a median of 0.109 s where the program alone took 0.053 s: 100 KB of local records, 30 runs of each in turn, at a load
of 70 on 32 cores (measured with `benches/python_call.py`).

`--json` was not enough. Six commands have none, so their failures had no `kind`, and progress was only words. The program gained what Python would
otherwise have had to work out:

| addition | in place of |
| --- | --- |
| `--events` | parsing standard error |
| `files` | comparing keys in Python, with their types, directions and nulls |
| `--json-keys` | quoting keys as CSV, which is right for a table and silently wrong for fixed-width records |
| the endpoint in `files --json` | a second reading of the AWS settings, without which pyarrow might go to another S3 than the sort did |

A wrong guess: events first gave each pass's `done_bytes` and `total_bytes`. An input of 100,000 bytes showed 602,112, since those count work. Events now give shares.

Three values would have passed through with a meaning that nobody intends, so they are treated apart. `header=False` is `--no-header`, and not the default.
`include=[]` is refused, as it would have sorted everything. A key of `None` is null, and not all records.

`.dataset()` is for Parquet only. For text, pyarrow would guess types and quoting again, and could turn `007` into 7.

## What builds it

| option | verdict |
| --- | --- |
| maturin (reasoned, not built in this repository) | The worker must be static, which needs a `--target` for the host, and must be renamed for its processor. The flags would stand in a second place, and CI would compile twice if they drifted. |
| hatchling, with a hook that calls `scripts/release` | Chosen. The hook has 25 lines, and the compiler's flags stay in one script. |

A wheel from the sources has 52 MB, and holds the static program. That is safe on the machine that built it. A static glibc can crash when its resolver
loads another system's modules, so a released wheel holds the dynamic program, as the archive does, and is tagged with the newest glibc that it needs.
The release workflow has not run; its script was run on Linux, around a program that was built earlier.

From the sources, a Mac gets no worker, and pip deletes the sources that `deploy` would build one from. The error names the released wheel.

## Testing a git URL without a second build

pip clones into a new folder, and cargo takes every file there for changed. Compiling the workspace's own crates again took 3 minutes, and 16 of processor time
(measured on a busy machine). The test commits the working tree to a temporary repository, and a hook of git makes the clone's files old. Cargo then finds the build
fresh, which the test asserts, and would notice a source that git lacks. The install and its sorts take 15 s.
