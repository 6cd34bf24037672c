# Finding a misread, and reading again

## The problem

`checking-the-input.md` left two gaps. Objects with a checksum of their parts were not checked, and that is what boto3's
`upload_file` makes: under `--flip-byte`, a flipped byte was committed. And a misread of a shared file showed only in the sum of
all residues, two passes later, and ended the job.

## Checksums that are not a CRC of the whole

| option | cost | |
| --- | --- | --- |
| check each part | splits must end where parts do, and parts do not end where records do | |
| **combine the parts' CRCs into the file's** | one GetObjectAttributes a file | for CRCs; the rest of the check is unchanged |
| compute SHA-256 of each part, reading past the split's end | up to 5 GB more for a split; code for each algorithm | not built |
| **read the piece twice, and compare** | the download again | for any other checksum, present or future |

A million boto3 files of 10 MB would still take two requests each. But their parts have one size. So a worker that reads a whole
file computes the composite for the size that it last saw, and asks only if that does not match.

A second read finds damage on the way, which is what the other checks are for. It cannot find damage in the store.

## Which splits to read again

Each split reports the residues of its first and last file apart, so the driver can tell which file was misread before it plans that
file's merge. It cannot tell by whom.

The first rule (925d65c) had all the file's readers repeat. We thought of a misread as rare, and so of the second round as certain. The
end-to-end test flips one read in ten, and the job gave up after five rounds: thirty readers are all right in the same round one time in
twenty-four.

Since e753520, a split that gives the same evidence twice counts as right, since two misreads all but never agree. After the second
round only the splits that disagree with themselves are left, however many share the file.
