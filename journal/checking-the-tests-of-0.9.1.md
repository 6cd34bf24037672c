# Checking the last tests that 0.9.0 changed

A developer (a model) that wrote neither change checked these two for 0.9.1.

| test | change | verdict |
| --- | --- | --- |
| `an_empty_part_whose_name_has_died_is_made_again` | 61a50b35 draws its fault up to five times. | As strict as before, since every job is still judged. But **it had already ceased to test its bug**: with the fix undone it passed, 3 runs of 3. |
| two tests of `bad_input.rs` | 42d983d2 took away their cloud driver, which is the default on AWS. | **Looser**, by reading. A wait for the functions' end would have done, as in the checker's trial of that commit, which is sound. bda34f8e has restored them with such a wait. |

## The empty part

The resumed driver had the workers' receipts, so it never read an empty part. The dead names met only the clean-up's deletions, and that satisfied the check that the fault had struck.
The test now deletes the workers' records first, and demands that an empty part is stored again. With the fix undone it fails 3 runs of 3, with the first report's error.
The code has been rewritten since that fix, so it was undone by storing an empty part's repair on the condition of an ETag again.

## A test that timed out under load

`a_worker_tallies_and_publishes_a_result_of_many_parts` had 180 s, the harness's wait for a hang, for a whole job of 5,454 parts. Since parts are uploads, that takes 33,000 requests,
by workers at the lowest priority. Nothing stalled: at a load of 150 on 32 cores the job stored a steady 140 parts a second. On one shared core the test failed at that wait (both measured).
It now waits for each 500 parts in turn, so a job that hangs still fails it. Its workload and its checks are the same.
