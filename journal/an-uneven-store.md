# An uneven store

## The problem

On [real machines](where-the-time-goes.md) 1 TB took 325 and 510 s, for a floor of 145. Each object lay on one machine, and some machines were several times slower than the rest.
The scheduler took every slow span for a slow worker. Its copies read the same objects, were as slow, and were copied in turn: over half of all invocations.

Simulated figures are of `--size 1TB --concurrency 200 --passes 3 --keys clickstream --kill 1% --slow 1%`, which takes 157 s on an even store. The `X_` switches are environment variables of the commits that add each rule.
