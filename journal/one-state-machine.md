# One state machine for a job

## The problem

Nine files each asked the store their own questions about a job, and 50 of the journal's bugs were in them. A decision could be tested only by building its store with real processes.
They also took "another release" to mean "an old one": a result of 0.6.0 that had lost a part before its mark would have been called committed by the next release.

## Options

| shape of `decide` | verdict |
| --- | --- |
| Read every fact first, then decide once | Reasoned, not built. It lists all parts and intermediates for each command, and has no place for a second read. |
| A struct of optional facts, each replaced when read again | Reasoned, not built. A later reading changes turns that were taken already, so a command could loop. |
| A log of actions and what came of them, replayed from its start | Chosen. The earliest matching entry answers, so each pass takes the same turns. `look_again` hides the entries that have been used, which makes a second read one line. |

The protocol is a number in the job's record. Records without one get that of their release, 1 to 6. A job of a later protocol is never changed.
The release is still compared, but only to ask whether this program would make the same cells.

## How it was checked

- The core runs 13 commands on each of 55,296 combinations of records, and then on every sequence of answers, in under a second (measured).
- Old and new logic were compared as two builds, 82a192f9 and the state machine on top of it, and not inside one process. The example `aftermath` cut 2,000 histories short, harmed their records and gave five commands a copy each (simulated).

| of 10,000 commands | count |
| --- | --- |
| found other keys under the two builds, since the order of requests moves the random draws | 915 |
| same answer, and the same count of each kind of object | 9,025 |
| named another of several damaged stages | 38 |
| differed only in whether a new intermediate was left | 5 |
| differed otherwise | 17 |
| deleted a part of a result, under either | 0 |

Those 17 are in seven histories. In each, one build reports a damaged record that the other reads, so the harm seems to have differed: the checksum covers only keys. That was reasoned, and not run again.

## What it cost

Whole files are counted, with comments and blank lines. None of them holds a test. Code that moved out of the nine files counts where it now lies.

| lines (measured) | at 73652c9e | at 73111321 | at 0cf0c7e9 |
| --- | --- | --- | --- |
| `fate`, `ending`, `opening`, `manage`, `output`, `sort`, `leading`, `late` and the command line's `state` | 3,287 | 2,837 | 2,799 |
| five files that took code from those | 0 | 768 | 740 |
| the state machine: `lifecycle`, its `facts` and `observing` | 0 | 691 | 691 |
| `parts` and `shortfall`, which [prove that a part is missing](bugs/unnamed-cell-taken-for-unmade.md) | 0 | 357 | 348 |
| together | 3,287 | 4,653 | 4,578 |
| without comments and blank lines | 2,715 | 3,811 | 3,741 |

```bash
for file in engine/src/{fate,fate/legacy,worker/invocation/late} cli/src/state \
    engine/src/driver/{ending,opening,manage,output,sort,leading,request,sweeping,observing} \
    engine/src/driver/output/{result,parts,shortfall} \
    core/src/{lifecycle,lifecycle/facts,formats/legacy/request}; do
  git show "$COMMIT:crates/$file.rs" 2>/dev/null
done | wc -l
```

When the state machine was new the count was given as 4,165, with no list of its files.

The aim was fewer lines, and it was missed. I guessed that the nine files repeated each other. They mostly did not: each branch guarded a race of its own, and all are kept.
Naming every question, fact and action takes 160 lines, and each now has an arm where it is decided and one where it is done.

A second reading for repeated logic took out 79 lines (0cf0c7e9), after two fixes had added 4. The parts were sorted into cells twice, a result repeated the fields of its check, and several errors and callers spelled out the same steps.
It left `decide` as it was. I saw no way to take out the other 1,291 that keeps every guard and feature.

## What failed

- Reading the outcome after the job's record, and not beside it, was followed by a failure of the simulated test of a prompt resume. The two are read together again.
- With the parts listed before a cancel, the simulated test of cancelled jobs' bills found one at 0.86 of the truth, against a limit of 0.9. It passes under the state machine, whose reads take other times.
  Workers that end between the outcome and the reading of their records take those away, and their estimate left out the renewals: 5 writes for a true 12.
  It now counts them. With that reading delayed by 0 to 0.9 s, the lowest share rose from 0.83 to 0.91 (simulated). Reading the records before the outcome too would delay every cancel, and was not built.
  A worker that does this so long after its start that it counts as silent is still billed as one that vanished.
