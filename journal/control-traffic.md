# The requests that carry no records

`benches/measured.py 4GB-mission` costs 3.1 cents, and the first version's cost 1.2. At 10 TB workers' records cost $0.24. And a job took several times as long when only `_job/` was slow.

## Where they go

One run of that job for each column, from the stand-in's `--request-log` (measured, on a busy machine). The second [streams its files](pieces-of-a-file.md), which so cheap a job does only with `CHEAP=1` in the commit "Try rarer records, and streaming in cheap jobs".

| requests | 33f789ab | cents | streamed | cents |
| --- | --- | --- | --- | --- |
| writes of parts, labels and checks | 1,723 | 0.86 | 1,031 | 0.52 |
| writes of runs, merged cells, indexes, cuts and digests | 1,176 | 0.59 | about 1,080 | 0.54 |
| writes of workers' records | 1,116 | 0.56 | 951 | 0.48 |
| the driver's bulletin, log, session, standby, lease, queue and stages | 264 | 0.13 | about 260 | 0.13 |
| workers' reads of the outcome and the job's record | 1,317 | 0.05 | about 590 | 0.02 |
| all other reads, and listings | 6,750 | 0.31 | 6,090 | 0.29 |
| functions | | 0.61 | | 0.60 |
| **the job** | 47.7 s | **3.13** | 48.0 s | **2.59** |

So 1.5 cents is out of reach with these cells: functions and the writes of intermediates alone take 1.2.
Streaming made this job 0.8 s slower in the simulator (four seeds), and half a cent is not worth that unless cost is preferred.

## Tried

All figures are simulated, for that job unless they name another.

| change | gain | verdict |
| --- | --- | --- |
| a file of several cells asks once whether its job goes on | With `_job/` serving 15 requests a second, 107 s for 146; at 46 a second, 49 s for 63. | Kept. At 10 TB it takes those reads from 90,000 to 16,000. |
| a worker waits half its age between records, and not an eighth | 2.83 cents for 2.94, and 44.8 s for 44.3 (six seeds). | Reverted. Seven of the simulator's tests fail: a bill was 7% low, a patience was passed, and a resume took 4 s longer. |
| it waits its whole age, up to 20 s, at 10 TB | 240,002 writes for 249,019, but 150 more workers were repeated: $4.61 for $4.64, in the same time (one seed). | Reverted. |
| three records in a span, and not six (`--tune renewals=3`) | 2.35 cents for 2.56 when streamed. With 5% vanishing, 51.5 s for 49.1 (six seeds). | Not taken. |
| writes wait at most a second for the first look at the outcome | 151 s for 146, and 61 s for 63. | Reverted. |

The guess behind the last row was that the first look holds workers up. But the key's queue is as long either way, and the driver's lease, each part and each worker's last look wait in it.

## What stands in the way

A record is also a worker's switch, its bill and its sign of life, so each one that is left out makes those less exact.

Each invocation reads the outcome twice, and each file reads two keys. To end that, the sign that a job goes on must lie on many keys, and no late write may bring it back.
An open upload would do, since its id is never given again, and whoever ends a job already aborts those. That is reasoned, not built.
