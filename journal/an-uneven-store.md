# An uneven store

## The problem

On [real machines](where-the-time-goes.md) 1 TB took 325 and 510 s, for a floor of 145. Each object lay on one machine, and some machines were several times slower than the rest.
The scheduler took every slow span for a slow worker. Its copies read the same objects, were as slow, and were copied in turn: over half of all invocations.
Meanwhile a sorter's whole link waited for one file, and a third of the workers, on loaded hosts, had all later passes made larger.

## The rules

- **Copies stop when they lose.** Only a copy can tell a slow worker from a slow object, so each is judged at the cell that was slow. Without credit there are no backups, and one copy in 20 s.
- **A worker that is not copied gives up the cells that it has not begun.** So does a jammed one, which on 34 machines had kept its whole span for 8 minutes. Joins get no backups, since the store does their work.
- **A sorter reads a second split** while its download is a fifth below its own best rate, if two runs fit.
- **Workers grow only if most have yielded.** The count of all who had was compared with the workers that started before the latest to reply, so one early worker's reply tipped it. Only a unit test shows this mended.

## What each gains

Simulated, with `--size 1TB --concurrency 200 --passes 3 --keys clickstream --kill 1% --slow 1% --servers 247`, on seeds 701 to 703. An even store takes 157 s.
"Before" is 2821d66b. The others are e173f5a8, where the `X_` switches are environment variables.

| seconds | uneven input: `--server-rate 150MB --slowest-server 40% --fault-keys input` | uneven intermediates: `--server-rate 500MB --fault-keys _work/` | all of it: `--slowest-server 20%` |
| --- | --- | --- | --- |
| before | 794, 220, 306 | 229, 244, 296 | 216, 236, 216 |
| **all rules** | 284, 185, 208 | 198, 210, 211 | 215, 233, 215 |
| copies never stop (`X_OFF`) | 912, 192, 270 | | |
| no cells are given up (`X_NOSHED`) | 271, 192, 241 | 234, 223, 217 | |
| no second split (`X_ONE`) | 294, 196, 229 | | |

The first column's worst seed cost $1.23 before, and $0.54 after.

**The aim was 1.3 times the floor, or 189 s, and it is missed.** Where all of the store is uneven these rules gain nothing, since the loss is then in the last pass, whose files each have one name.
With the default `--slowest-server 10%` all three seeds stopped, before and after, for want of progress. In earlier traces of such stops, completions were timing out.
Both builds precede the race of tries and the moving of a file from a slow name, and the job was not run again with those.

## On real processes

`benches/measured.py uneven-crowd uneven-few`, with the same commits and seeds, alternately, and every result verified (measured). A dozen simulations shared the 32 cores.

| seconds | before | after |
| --- | --- | --- |
| 100 workers with short splits | 58.5, 57.9, 60.6 | 57.9, 58.9, 61.8 |
| 8 workers with long splits | 114.3, not verified within 200, 103.2 | 129.6, 174.7, 92.7 |

**That shows no gain.** In the first row no seed started a storm of copies; two of four simulated seeds of that job do. The second row is better twice and worse once, where the simulator gains 5 to 11%. It was not traced.

## Options that were not built

| option | verdict (reasoned) |
| --- | --- |
| splits of ranges from several files | A run must be one stretch of the input, or equal keys would lose their order. |
| always two splits at once | Both runs would end together, and the download would then wait for memory. |
| hold a sorter to the planned link | On a slower link every sorter would pair its splits. The price of its own best rate is that a first split gets no help. |
| a second pipeline with its own memory | Half of the pool would be set aside, to rule out a deadlock. One sorting thread sees both runs, and can start again with one. |

## Wrong guesses

- That the second split would matter most. A slow server's bytes take their time in any order, and each byte that a copy reads again adds to it.
- That a worker which is overdue has a slow object. With `--vanish 20%` it has mostly vanished, so only a record or a flag counts as a loss.
- That credit should simply return with time. All slow cells were then copied together, so a debt now allows one copy.
- That a jammed worker with no peers would become overdue. It is its own median, so its end recedes as it waits.
