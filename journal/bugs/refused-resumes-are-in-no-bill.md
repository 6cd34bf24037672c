# Resumes that `--max-cost` refuses are in no bill (open)

**Found by** an independent tester (a model).

**How it showed.** Each refused resume of a job with 2,000 files cost $0.00012, and nine took a tiny job to 1.8 times its limit, while `status` stayed the same (measured).

**Cause.** A resume lists and samples the input, and reads the job's sessions, before it knows that the limit is reached. It then stores no session.

**Why it is left (reasoned, nothing was built).** Only requests can tell a resume what the job has cost, so enough retries pass any limit. Storing their cost would add a write to each, and a session
for every later one to read. A look at the bill before the listing would make each retry cheaper, but not free.

**Test.** `a_resume_that_the_limit_refuses_is_in_the_bill` in `crates/cli/tests/jobs/bill.rs` is expected to fail.
