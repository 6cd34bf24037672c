# Blocks that change places passed every check

**Found by** an independent tester (a model), who exchanged two whole frames of a stored run.

**How it showed.** With equal keys the job committed records out of input order, and `verify --input` agreed. `--unique` kept the wrong record.
With distinct keys the job failed for good.

**Cause.** A frame's CRC covered its object's name, but not its place. The proof's checksum ignores order.

**Fix.** The frame's offset in its object is XORed into its CRC, so a frame that has moved never passes. That holds for every frame: the blocks of runs and
merged cells, of records and of rows, the rows of cuts, spans' indexes and the list of input files. The index lies before the blocks and is made after
them, so blocks are written with blank headers, which are filled in at the end from each payload's CRC.

**Tests.** `a_frame_that_has_moved_or_is_left_out_is_noticed`, `each_row_can_be_read_alone` and `frames_that_change_places_are_made_again`.

**Cost.** Intermediates have format 2. Frames of format 1 still open, since old jobs' lists of input files have them. No payload is read once more, so
no cost in speed is expected (reasoned).
