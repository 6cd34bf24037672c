# The same local `gen` a second time called its sound files damaged

**Found by** an independent tester (a model).

**How it showed.** With ten files and two workers, the second run exited 1 with "is not as it was written" (measured).

**Cause.** A worker that finds its files stored stops early, and the driver then finds the next ones by name. It took their checksums from their labels, which a finished local `gen` deletes.

**Fix.** A local file that has neither a reply nor a label is generated again in memory, in a second run in which only a reply counts. The file is left as it is.

**Test.** `it_can_be_repeated_in_a_local_folder` in `crates/cli/tests/jobs/generated.rs`.

**Cost (reasoned).** A repeated local `gen` computes about as much as the first. As before, `gen` does not read the files that it finds.
