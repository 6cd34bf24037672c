# One large note overflowed every invocation, and the job was called resumable

- **Found by:** an independent tester (a model), who tried the [fix of many schemas](many-schemas.md).
- **How it showed:** A Polars file with an `Enum` of 130,000 ids stopped after the first pass with `RequestTooLargeException`, `resumable: true` and no advice (measured).
- **Cause:** Each task of the last pass carries the result's schema, in which Arrow's note is in base 64 twice over. Any refusal by Lambda counted as one that a person can mend.
- **Fix:** A schema of over 1 MiB is compressed, so that file sorts. A task that is still too large ends the job, with the cause and the ways on.
- **Left at the time:** Notes of more than about 4.5 MB when compressed could not be sorted on Lambda, until [workers read them from the store](note-too-large-for-lambda.md).
- **Test:** That of the later fix.
- **Cost** (reasoned): `verify` of 0.3.0 cannot read the `profile` of such a result.
