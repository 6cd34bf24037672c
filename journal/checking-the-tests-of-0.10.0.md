# Checking the tests of 0.10.0, and its promises

An independent checker (a model) read every change to a fault test from 6d13babc to 13c0985c, and then ran real jobs under faults. It built nothing, and ran none of the changed tests.
Four checks had become weaker, and all were restored. The jobs gave no wrong result, but passed a limit in five ways, of which three were mended.

## The changed tests

No standing seed or numeric limit changed. The tests of tables and of old releases that went with their features are no fault tests, and were not judged.

| file | change | verdict |
| --- | --- | --- |
| `sim/…/stopping.rs`, `such_a_ctrl_c_cancels_no_job…` | It lost both of its faults. | **Weakened**: the sort now heard that its order was stored. 6f11dbfe holds the reply up again. Nothing asserts that no second try is answered. |
| the same, a late order after Ctrl-C or `cancel` | A stalled write or a lost reply replaces a record that was put back by hand. | As strict, since that write is conditional now. The first has four delays for one. |
| the same, five more tests | The control record is the trigger or the mark. | As strict. |
| `sim/…/waiting.rs` | `wait` starts after 0.5 s, and not at a second record. | The timing changed, since a refused command writes nothing. The fault and the checks are the same. |
| `cli/tests/jobs/cloud_driver.rs` | Tests wait for the bulletin's end, or for a join. One froze a command as its driver left, and now does so as it joins. | As strict. The old moment no longer exists. |
| `test_late_writes.py`, a listing of uploads that always fails | It was removed. | **Weakened.** Restored by 24612b67. |
| the same, aborts that are denied | It ran on one store for three, and no longer looked for intermediates. | **Weakened.** Restored by 24612b67. It now demands a failed `cancel`, where it demanded a safe one, as the promise does. |
| the same, `KeyTooLongError` for an abort | Another error took its place. | **Weakened**: that answer now counts as success, and had no test. Restored by e9d37806, as strictly. |
| the same, stores without uploads | They must be refused. | It follows the product. A known issue is gone. |
| `tests/promises/{history,judge}.py` | The control record may change, but only on a condition. The probe may abort an upload. Pieces count as records and as a pass. | Stricter, or as strict. |
| `tests/promises/meter.py` | A sort's relays are those whose bulletin it read. | As strict: no more drivers are left out of the true cost. |
| `scenarios/{handover,watchers}.py` | An excuse is gone, and a trigger is renamed. | Stricter; as strict. |
| `engine/src/runtime.rs` | It asks whether a late thread is detached. | Stricter about the crash's cause. It no longer checks that prompt threads are awaited. |
| unit tests of `bounds.rs` and `relay.rs` | They went with their code. | Sound. The outage between two looks is in `relay/silence.rs`. |
| `local-cloud/tests/store/copies` | A forged old journal loses its hashes too. | As strict. |
| `sim/src/history`, `sim/tests`, the scheduler's and the store's tests | Only additions. | `the_patience_holds_at_any_lag` is an expected failure. |
| `sim/src/slow_cloud.rs` | It is new. Two of its limits were set after their results were seen. | They replace nothing, but pin today's behaviour and no goal. A failing Invoke may cost 6 of 15 jobs 75 s, more than 6d13babc lost in real runs. An overloaded server may cost five times the calm job, where the floor is two. |
| `relay_tests/bounds.rs` | Three new tests. | They play the first three finds below. |

## The jobs

All of this is measured, on real processes and the stand-in, with three cores of a busy machine. Each result was compared with a stable sort by numpy or Python.
Costs and workers were counted from the stand-in's logs. After each success or `cancel`, every bucket was searched for open uploads, intermediates and stray parts.
57 jobs ran on a release build of 6bd02a39, and 59 on debug builds from shortly before. Five of the latter failed by mistakes of the checker's, such as an option that `cancel` lacks.
About a dozen more were void, since their build lacked the new relay.

| area | jobs | faults |
| --- | --- | --- |
| several commands on one OUTPUT | 66 | limits that change, rival inputs, an input that grows, Ctrl-C, `--detach`, `--restart`, `cancel`, sleeping laptops, killed and frozen drivers, outages, stalls, lost replies, and ten random mixtures |
| joined records, 80 MB files on 64 MiB workers | 30 | kills, twins, pauses, lost replies, errors in a 200, lost and damaged pieces and files, dead buckets, and a kill, `cancel` or `--restart` during a join |
| joined CSV, gzip, zstd and Parquet, with partitions or `--unique` | 7 | kills, twins, pauses, lost replies, errors in a 200 and damage, all at once |
| workers that hang, vanish or freeze in numbers; cut invocations | 9 | |
| a store that answers late, and two controls | 4 | At a lag of 12 s a sort spent 79% of its `--max-cost`. At 8 s a dead driver was replaced in 50 s. |

No result was wrong, no command succeeded with another's input, and nothing stayed behind. No Invoke was answered with 500, since only the simulator has that fault.

| find | seen | at 13c0985c |
| --- | --- | --- |
| After Ctrl-C on the command that had lowered `--workers` from 12 to 4, the second of two watchers wrote 12 again. | 2 of 2 | Mended by 6f11dbfe. |
| A command that had slept through such a lowering, and through a later `resume`, brought back its own 12. | 4 of 5 | Mended by 13c0985c. |
| A limit that no driver had read before Ctrl-C was lost to the next `resume`. | 3 of 3 | Mended by 13c0985c. |
| If every size of worker hangs, a job spends 141 and 197% of its `--max-cost`, with about twice its `--workers` alive. A silent worker counts for 60 s, and a hung one is billed for 100 s. | 2 of 2 | A known issue. |
| A laptop that took the lease under slow acknowledgements had 7 workers for 0.6 s, under `--workers 6`. | 1 of 10 mixtures | A known issue. The cause is not known. |

34 more jobs with several commands checked the mends. On 4625b928, which has only the first, 14 of 18 passed, and four showed the second and third finds again.
On a debug build with both, from just before 13c0985c, all 16 passed, among them the seven that play those three finds.

18 later jobs showed the fifth find once more, between two cloud drivers and for up to 2.4 s. That makes 2 of 16 mixtures.

None of the five was tried on 0.9.1, which has neither the control record nor the workers' timer.
