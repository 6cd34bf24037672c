# The processor time of a request

## The problem

The job of 2,000 workers (`benches/two_thousand.py`) kept a quiet machine of 32 cores 99% busy in both merges: 3,360 CPU seconds for 5 GB,
of which the workers took 1,570 and the stand-in most of the rest. It made 900,000 GETs of about 40 KB, and a tenth of those of runs
were abandoned. So its cost lies in requests, where that of [a worker on a fast link](worker-processor-time.md) lies in bytes.

The aim was half. **In a small job of that shape, the workers now take 40% less and the stand-in 30% less. TLS costs 1.33 times plain HTTP, where it
cost twice.** The large job was not run for this entry.

## Method

All figures are measured, in CPU seconds, from `perf record` of

    benches/two_thousand.py --workers 60 --size 60MB --passes 2 --seed 1

with `--workers-per-process 20` added to the stand-in's options, so that two thirds of the workers go through annexes. That makes
about 15,000 GETs of 8 KB. The builds were incremental release builds. The machine's load was 80 to 300, and the same annexes took 15.7 s in
one run and 9.3 s in another. **So only runs that were made at the same time are compared**, and each comparison is one such set, run once unless two figures are given.
Their numbers of requests differ by a few percent. A difference under a tenth means little.

## The worker

The profile is flat: no function of the program has 2%. By crate, the SDK has 13%, and it is behind much of what `malloc`, `memmove`, `http` and
the standard library have. For each request it builds and merges its layers of settings, runs a dozen interceptors, and parses forty
headers.

| | workers | driver | annexes | the stand-in's first process | abandoned GETs |
| --- | --- | --- | --- | --- | --- |
| b5d7915 | 20.2 | 2.0 | 9.3 | 14.5 | 0.4% |
| GET and PUT without the SDK's client (6ea77f1) | 13.8 | 1.0 | 8.6 | 13.4 | 0.4% |
| and 83b943e, 9ac30a3, e8117ea | 13.6 | 1.1 | 8.3 | 12.6 | 0.5% |

**Requests without the client** cost about 300 more lines. The wrong guess was that signing and sending would be all. The SDK's source shows
that its client also corrects for a skewed clock, and drops cached credentials that S3 calls expired, so both had to be kept. Credentials
come from the SDK's own cache, since a second cache would make a `credential_process` prompt twice. MinIO checks the signatures in the
tests. Listings, deletions and HEAD are rare, and still use the client.

**Fewer wake-ups** (9ac30a3) gained nothing that this job can show. It was expected to: a wait was eight sleeps, and each wakes the process.

What is left is spread evenly: switching threads 11%, first touch of memory 11%, TCP 9%, other kernel work 11%, tokio 13%, `malloc` 7%, hyper
and `http` 7%. Our own code has a tenth. The next large gain is fewer requests, and not cheaper ones.

## Abandoned requests

The small job does not overload its stand-in, and so does not have this problem. The causes were found in the code, and in the log of 400
workers, where 1,400 of 48,000 reads were reopened after about 3.2 s, which is about one round of turns on their link. Each was then
shown in virtual time (`store/policy/tests.rs`).

| cause | change (83b943e) | GETs for 60 reads, before | after |
| --- | --- | --- | --- |
| A stream kept the limit that its wait began with. After 0.3 s it was reopened if the link paused for 75 ms, though others had since shown that a turn takes seconds. | It takes up what is learnt. | 3 for 2 | 2 |
| When the machine or the link paused, all streams were silent, which counted as a stall of each. | More than 16 streams that are silent together wait four times as long. | 120 | 60 |
| A read that waited for leave to hedge never asked again whether it was still late. A try was given up after a time that was fixed at its start. | Both follow the usual latency. | 108 | 63 |

The price is that a real stall of more than 16 streams at once is noticed after 1.2 s and not 0.3. With `--stall 1%`, the small job took 64.7 s
before and 62.3 s after, and reopened 60 reads before and 20 after.

Reasoned, not built: to let only a few streams reopen at once. When all really have stalled, the first new ones make the link look busy
to the others, and 800 would take many seconds.

## TLS

`perf` showed P-384 arithmetic in both ends, though the worker has offered X25519 first since 8629b75. A rustls server ranks P-384
above X25519, and asks the client to begin again. The first fix, to change the server's order, was wrong for the same reason. The stand-in now
does not know P-384 (8534623). **That is no gain of the product.** Which group S3 picks has not been checked.

| | job's seconds | workers | of which `ring` | stand-in | of which `ring` |
| --- | --- | --- | --- | --- | --- |
| before: plain | 51.7 | 18.1 | | 32.0 | |
| before: TLS | 59.8 | 43.4 | 13.5 | 57.7 | 13.5 |
| after, in another set: plain | 53.4 | 12.7 | | 18.4 | |
| after: TLS | 60.1 | 17.6 | 1.6 | 23.8 | 1.1 |

So TLS took twice the processor time of plain HTTP, and now takes 1.33 times. The stand-in keeps 256 sessions for resumption, which a few merges
use up. It was left so, since S3 is not known to resume any.

## The stand-in

| lever | gain | kept |
| --- | --- | --- |
| one thread for an annex of slow links, and not four; one read less of `/proc` for each look at a worker (e8117ea) | 22.0 to 20.9, in the first table | yes |
| an annex sends its look-ups and charges in batches (352ad28) | 18.4 to 16.4, with 4% fewer requests | yes |
| `GLIBC_TUNABLES=glibc.malloc.tcache_count=2000` | none: `malloc` took 1.4 in the annexes with it and without | no |
| mimalloc 2.0.9, by `LD_PRELOAD`, as it comes | workers of 64 MiB ran out of memory: their median peak rose from 22 MiB to 67. The stand-in and the worker are one program. | no |

Looking at workers' memory is a third of the first process here. But it is capped at 2,000 looks a second, which is under a tenth of a core however many
workers there are, so it was left.

## All together, and link-time optimization

Two sets. The later builds also pack their records (3248c6a), and make 14% fewer requests than the first.

| | workers | stand-in |
| --- | --- | --- |
| b5d7915 | 23.3, 17.7 | 27.7, 21.0 |
| 352ad28 | 12.8, 11.1 | 18.8, 14.5 |
| e8117ea, not incremental | 12.8, 10.1 | 20.0, 15.6 |
| the same with `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` | 12.1, 8.3 | 18.5, 13.6 |

Link-time optimization gains about a tenth, and shrinks the program from 90 MB to 49. But that build took 17 minutes under load, most of them
on one thread, in a step that any change repeats. A plain build of the workspace's own crates took a little over 2. `deploy` may build the worker on the
user's machine, and every benchmark needs a release build. So the profile stays as it is.
