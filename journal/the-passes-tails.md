# The passes' tails

## The question for many machines

Written before any was used. **On the same machines, what do 0.11.0 and this build take with workers of the real size?** One machine feeds too few such workers for a pass to have a tail, and has no store that is slower than the rest.
The builds take turns on one stand-in: three each for 100 GB on 40 workers and 50 machines, and then one each for 1 TB on 200 workers and 250 machines, which is the largest pair that fits half the budget.
