# Two known limits that break no promise

Both were listed by the developers, and were looked at again by reading the code. Nothing was changed for them.

## A job stops for one dead name of its input, its result or `_job/`

Under an outage the promise is an explicit error and no wrong result, and that is what happens: the job fails within its patience, names the object, and resumes once that answers.
No second home is possible for these names. The input is the user's. A part's name is in the manifest, whose checksum the outcome fixes. The job's record, stages, outcome and lease are
decided by a conditional write to one name, and with two names two drivers that see different faults could each win.

## "No job starves" rests on a test of the policy

A ticket's rank is its time of arrival and 16 times its work, rounded up to a power of two. So a job with W seconds of work, and at least one, is behind only those that arrive within 32 W of it,
and those are finitely many. Each of them finishes, or fails within its patience, or its ticket lapses in 8 s. That is the whole promise, and the checker's
`job-that-has-waited-is-not-passed` shows it on real processes. The one run that kept no ticket was [a bug](tally-gets-no-turn.md).

A laptop whose clock is wrong by D moves that bound by D. Without a first scratch bucket there is no queue and no such promise, and a job that gets no slot
[stops with an error](full-quota-outlasts-patience.md). Why a job that started earlier once ended 31 s later is still explained only in part; that is a matter of speed.
