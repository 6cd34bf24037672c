# Why small workers ran out of memory

## The problem

At fb35f82, on the stand-in, a sort of 100 MB on workers of 32 MiB lost 80 workers to `Runtime.OutOfMemory`, and failed. The demo's
workers sometimes reached 64.3 of 64 MiB. The first guess was that the budget's 24 MiB for the program had become too little.

## What was measured

Release builds of fb35f82, from `/proc/PID/status` of a worker that had sorted with a budget of 32 MiB:

| the worker's program | its size | its pages that were resident | all other memory, at rest |
| --- | --- | --- | --- |
| `skysort`, which the stand-in runs | 61 MB | 24 MiB | 7.1 to 7.6 MiB |
| `skysort-worker`, which Lambda runs | 27 MB | 16.4 to 16.6 MiB | 5.9 MiB |

With `skysort-worker` the same job peaked at 25.5 MiB, and no worker died. The budget was right for the program that ships. The stand-in
charged for the driver, the simulator and itself, because the kernel maps the code around each page that is used.

## Options

All but the last are reasoned, not built.

| option | why not, or why |
| --- | --- |
| reserve 32 MiB for the program, and raise the minimum | It takes memory from real workers for code that they do not have. |
| run the `skysort-worker` that lies beside `skysort` | It may be stale or absent, and a debug build is larger again. |
| charge no pages of files, since a kernel can evict them | That would make the check 17 MiB looser than it is for the real worker. |
| **charge them up to 17 MiB** | The check is as strict as it was for the program that ships, whatever is run in its place. |

## When a worker runs out all the same

Its cells go to the next larger size, with the same task. Giving the task more memory too would only fill that, and giving it less could
leave no room for the planned runs. Only those cells move up: a step that moved as a whole would pay a fifth to a third more after one accident.
