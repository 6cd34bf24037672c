# On MinIO, an empty object hid the folder of its name

**Found by** an independent tester (a model).

**How it showed.** With an empty object `raw` beside `raw/a.dat`, `sort s3://b/raw` committed 0 of 1,000 records, with exit 0. An empty `t/d` inside INPUT
dropped `t/d/b` in the same way.

**Cause.** MinIO lists nothing below the name of an object, although it stores and serves what is there.

**Wrong guesses.** That some other listing shows it. The prefixes `t/`, `t/d` and `t/d/` do not, with or without a delimiter or a start, and nor does
a listing of versions (measured). Only a request that already names the file, or a deeper folder, finds it.

**Fix.** A listing's `Server` header says whether the store is MinIO. There an empty object is refused if it is the only INPUT, or if it is named like no file:
it has no extension, and no file with bytes has its name but for the digits. Other stores are as before, and so are `empty.csv`, `_SUCCESS` and an empty `part-00002`.

**What remains.** An object with bytes hides its folder too, and so does a marker inside INPUT that is named like a file. A proxy can replace the header.
An OUTPUT that has such an object is [refused](minio-object-hides-the-output.md).

**Tests.** `test_a_marker_that_hides_its_folder_is_refused` and `test_empty_files_are_not_taken_for_markers`, on MinIO.
[Other tools do no better](../limits-that-peers-share.md), so the manual states it.

**Cost.** No requests. On MinIO an empty flag such as `DONE` needs `--exclude`, and one empty file is sorted only by naming its folder.
