# Resumes that `--max-cost` refuses were in no bill

**Found by** an independent tester (a model).

**How it showed.** Each refused resume of a job with 2,000 files cost $0.00012, and nine took a tiny job to 1.8 times its limit, while `status` stayed the same (measured).

**Cause.** A resume lists and samples the input, and reads the job's sessions, before it knows that the limit is reached. It then stores no session.

**Fix.** It stores one page with what it has used, and what its cloud drivers have. With those, one refusal had put a small job's bill 9% low (measured).
Only requests can tell a resume what the job has cost, so enough retries still pass any limit.

**Test.** `a_resume_that_the_limit_refuses_is_in_the_bill` in `crates/cli/tests/jobs/bill.rs`.
