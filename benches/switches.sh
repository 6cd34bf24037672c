#!/usr/bin/env bash
# Runs two_thousand.py with the next of its arguments as the experiment's switches.
set -eu
count=$(cat /tmp/skysort-runs 2> /dev/null || echo 0)
echo $((count + 1)) > /tmp/skysort-runs
shift $((count % $#))
echo "$1" | tee /tmp/skysort-switches
python3 benches/two_thousand.py --dir /dev/shm --binary /tmp/skysort-trial $(grep -o -- "--[^ ]*" /tmp/skysort-switches || true) 2> /dev/null
python3 benches/reasons.py target/two-thousand/driver.log
