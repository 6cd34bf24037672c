# Advice went in circles for a result without manifest and outcome

**Found by** an independent tester (a model).

**How it showed.** If 0.5.0 had made the result, or the input had changed, `sort` said "pass --restart", and `--restart` said to sort without it.
`clean` advised `cancel`, which refuses, and `status` called the job abandoned.

**Cause.** Only `cancel` and `--restart` knew that such a job has committed. The other errors took it for unfinished.

**Fix.** `sort`, `--dry-run`, `clean` and `status` make the same check. The error names the ways on: restore either file, sort the unchanged input with the job's own
version, or delete OUTPUT.

**What remains.** The use of such a result as INPUT still advises to resume or to `cancel` it, since a worker finds that from names alone. `cancel` then names the ways on.

**Tests.** `no_error_about_it_advises_what_would_be_refused`. `nor_does_its_use_as_input` is expected to fail.

**Cost.** Those errors, and the `status` of an abandoned job, look for the mark and read the sessions once more (reasoned).
