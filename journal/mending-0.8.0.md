# What 0.8.0 mended, what it left, and what that cost

Independent testers (models) had written 200 scripts that showed bugs of 44907103. At f406a279, 182 pass and 16 still show a bug (measured, one run).
Two cannot judge their fixes; an independent checker mended copies of those, which fail before and pass after. [Each bug has a page](bugs/README.md#mended-or-found-for-080).

## Tried in vain

| bug | attempt |
| --- | --- |
| a part that lands after its job has ended; a damaged copy within two seconds of the check | [Uploads that can be revoked](uploads-that-can-be-revoked.md) end both, but broke 23 tests. That fix is still to be finished. |
| a manifest that lists a part which was lost as it was written | [No fix is possible](bugs/manifest-lists-a-lost-part.md). |
| a taken link that leads to another file | The fix doubled rows, and was undone. |
| the same bytes delivered again; refused tries that pass `--max-cost` | Each is mended in part. |

## Not reached

- Wrong answers: the README's on conversions, on folders' spellings and on Spark's calendar. Keys still have their own lists of guesses, beside [the binding](one-binding.md).
- Twenty rules for reading input have not been compared with a peer.
- Limits and the bill under frozen or doubled workers and drivers, and after `cancel`. Jobs that crawl under dying drivers, or load an overloaded store.
- Most of [the lesser known issues](../docs/reference/known-issues.md).
- Tests: the simulator's judge of bills and the test of a worker that runs out of memory are still loose. Forty scenarios are outside CI, and most tests of jobs use the laptop's driver.

## Leads that nobody has followed

- `cloud-drivers-under-everything` missed its bill in 3 of 7 trials, and in 0 of 4 before these fixes. Each time a frozen driver woke late.
- `verify --input` passes 5 ms for 5 s. `cat` refuses a whole part for one string that is not UTF-8.
- A new table of codes (`k=01234/`) stores a later `k=NULL/` as null, where 0.7 kept the word.
- A batch's age is not checked again at its commit. `version-hint.text` as TABLE makes a nested table. Manifests in bzip2 are called damaged.
- 0.7 calls a newer table's list of taken files damaged, and advises removing it. That would double rows.
- Failing writes of a relay's events stopped a sort after 53 s under a patience of 12 s.

## First fixes were often wrong

Three testers found 31 more bugs before any fix. Seven then tried to break the fixes, and made 51 finds, most of them regressions.
Several lost or doubled rows, although the fixes passed their scripts and CI. Testers of the second fixes still found some.
The listing without TLS took three tries. The fixes for the last testers' finds have had no tester.

The same 112 variants of a CSV and a JSON file, filtered and converted, were judged alike for both builds.

## What it cost the main job

| job | 44907103 | f406a279 | kind |
| --- | --- | --- | --- |
| `benches/measured.py 4GB-mission`, seeds 1 to 3 | 42.9 to 45.0 s, 2.38 to 2.43 cents | 43.2 to 45.1 s, 2.39 to 2.43 cents | measured in turn, beside a build on 32 cores |
| `simulate --size 10TB --kill 1% --slow 1% --keys clickstream`, seeds 1 to 3 | 167.9 to 168.9 s, $4.59 to $4.61 | 167.9 to 168.2 s, $4.58 to $4.63 | simulated |

A filtered CSV takes [more processor time](one-binding.md#what-it-costs).
