# A second `sort` paid for a cloud driver that only followed

**Found by** the checker's `second-driver-joins --driver cloud`: two sorts cost 1.21 to 1.24 times one, against 1.2. Mended in 0.7.0, by 6ed17709.

The follower's time was 57% of the excess, and its bulletins 18%. So rarer bulletins would have given about 1.19 (reasoned, not built).

Now a watched relay still compares the input, and then ends if another leads with the same spec, settings and cost limit. Its laptop watches that one, and starts a relay again if that fails or its records vanish.
A command that asks for anything else keeps its driver, so that a higher limit still holds when its laptop sleeps.

Seeds 1 to 4 now cost 1.01 to 1.05 times one sort (measured, functions and their requests).
