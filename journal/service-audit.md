# What the code assumes of S3, Lambda and IAM

Nothing here has run on AWS, and a stand-in shares its author's mistakes. So the clients in `crates/engine` and
`crates/deploy`, and the stand-in's Lambda API, Runtime API, listings, reads and bulk deletes, were read against outside
sources. The stand-in's uploads and multipart calls were not read; the conformance suite and AWS's clients exercise them.

Sources: **model** is botocore 1.45.12's service model, **SDK** the source of the Rust SDK in `Cargo.lock`, and **run** a
test against MinIO (2025-01-20), moto 5.2.7 or the Runtime Interface Emulator from SAM CLI 1.170.0. A **guide** is a stored
copy of a page of the S3 User Guide or the Lambda Developer Guide.

## Confirmed

| assumption | source |
| --- | --- |
| A conditional PUT gives 412, or 409 on a clash, which is retried. Of 32 racing creates, one wins. | model, run |
| A GET takes one range, and If-Match gives 412. A range past the end comes back short. | model, run |
| A page holds at most 1,000 keys and may hold fewer. Keys need URL encoding, which the Rust SDK does not undo. | model, run |
| A bulk delete must carry a checksum, which the SDK adds even with default checksums off. | model, run |
| An unsigned payload with its own CRC-32 is accepted. | run |
| HeadBucket names the bucket's region whatever the caller's rights, and may answer 400 or 403 for a missing bucket. | model |
| Invoke takes 6 MB, or 1 MB as an event. A function's failure is 200 with a header, and any throttle is 429. | model |
| Invoke's 408, 409 and 502 include states that pass, such as a function that is not ready. They are retried. | model |
| The stand-in's five Lambda routes, its error names and its `Reason` for 429 are Lambda's. | model |
| The worker speaks the Runtime API, and starts as `bootstrap` from the uploaded zip. | run |
| A new or changed function cannot be used until its state settles. The least event age is 60 s. | model |
| A role's name has at most 64 characters, and its policies must go before it does. | model |
| IAM returns policies percent-encoded, and takes no character past U+00FF, so keys are written as JSON escapes. | model |
| GetFunction omits tags without `lambda:ListTags`, and says so in a field instead of failing. | model |
| The deployed policy is enough for `sort` and `verify`, and forbids writing to the input. | run |
| A package holds 50 MB zipped and 250 MB unzipped, and a role's inline policies 10,240 characters. | AWS's guides, as others quote them |
| IAM reads `${*}`, `${?}` and `${$}` as those characters. | the same |
| A new role is refused with InvalidParameterValueException, "cannot be assumed". | users' reports |
| GetObjectAttributes needs `s3:GetObject` and `s3:GetObjectAttributes`, also in a versioned bucket (older pages ask for the two rights on versions there), takes no If-Match, and lists parts only if they have checksums. | model |
| Listing versions needs `s3:ListBucketVersions`, and deleting one `s3:DeleteObjectVersion`. | model |
| Every bucket has a default encryption, which `s3:GetEncryptionConfiguration` reads. `aws:kms` with no key id means AWS's managed key. | model |
| A bucket's owner need not send the Requester Pays header. | model |
| 2xx and, with listed exceptions, 4xx answers are billed, and 5xx answers are not. | S3 user guide, "Billing for Amazon S3 error responses" |
| A version is a snapshot of code and configuration, and none is published if neither has changed. | model, run |
| A PUT with If-Match needs `s3:GetObject` too, and one with If-None-Match only `s3:PutObject`. The role has both wherever it writes. | guide, "How to prevent object overwrites with conditional writes" |
| If-Match on a key that is gone, or under a delete marker, gives 404; If-None-Match succeeds there. A worker takes 404 and 412 alike for a revoked lease. | that page, as others quote it |
| A conditional request that fails is billed. Records' rewrites and lost races are counted. | guide, "Conditional requests" |
| The versions of a key are listed newest first, 1,000 to a page. Pruning a session keeps the first. | guide, "Listing objects in a versioning-enabled bucket" |
| Deleting a version needs `s3:DeleteObject` as well as `s3:DeleteObjectVersion`. | model |
| HEAD gives the checksum of an object under KMS only with `kms:Decrypt`, which `--kms-key` grants. | model |
| A listing gives an object's class and, if asked, whether it is restored. It has no field for the archive tiers of Intelligent-Tiering, so such a file fails when it is first read, by name. | model |
| S3 has five checksums more than the five that we knew (SHA-512, MD5 and three XXHash). They take the second read. | model |
| A function's variables hold 4 KB. The names of 64 scratch buckets take 2.3 KB. | guide, "Lambda quotas" |
| The scale-up rate is 1,000 in 10 s for a function, refilled continuously, and unused rate is not saved. The stand-in does the same. | guide, "Lambda scaling behavior" |
| A right on a function's plain ARN does not cover its aliases, so the docs name `function:skysort:*` too. | guide, "Using Lambda aliases", which says so of resource policies |
| rustls keeps 8 TLS 1.3 tickets for a server, and uses each once. | rustls's source |

## Mismatches

| found | what was done |
| --- | --- |
| The SDK puts keys in the environment before `--profile`. | A named profile bypasses the chain. |
| With retries off, the SDK gives a credential source 6.2 s, too little for one that prompts. | It gets 120 s. |
| A mistyped profile was reported as an ended SSO session. | The error names the profile. |
| S3's message on AccessDenied was dropped, though it is what names a KMS key or an explicit deny. | The error repeats it. |
| An archived object's 403 InvalidObjectState read as refused credentials. | It has its own message. |
| Lambda now allows 1,800 s, not 900. | `sort` reads the function's own limit. `deploy` keeps 900 s, which is what is tested. |
| MinIO closes a connection after an early 412, and the conformance suite reused it: 5 failures in 60 runs. | The suite reads back on a new connection. |
| MinIO lets If-Match create a missing object, and cuts an unread download of an object that is replaced. | Those two cases are skipped on MinIO alone. |
| moto numbers a new version by counting those that exist, so after a deletion it repeats a number. | `deploy` deletes old versions only after it has published all the new ones. |
| An error with no code, as from a server that is not AWS, was printed as "unhandled error: Error". | The message gives the HTTP status. |
| A function that has long been idle refuses its first invocations, with 502 ResourceNotReadyException. Every 502 counted as a lost reply, so a weekly job would have held slots for workers that never began. | A 502 that names its error counts as not started. The stand-in has no such state; a unit test has the answers. |
| The limits on events are set for one qualifier, so the aliases of the sizes lack them. | Nothing: `sort` sends no events. The docs say so. |
| Each save of a session left a version in a versioned bucket. | The driver deletes all but the newest, if its user has the right. The workers' role still has it only under `_work/`. |

## Not confirmed

These come from AWS's guides as remembered, or from published measurements, and no source at hand could check them:

- The request rates of a cold bucket, a worker's link, that a function's versions share one scale-up rate, and 128 streams on an HTTP/2 connection to Lambda.
- That 10 s is enough for a changed policy to reach S3, and that the list of permissions for `deploy` is complete.
- TLS with public roots, and whether S3 resumes TLS sessions. Host-name addressing is tested only against the stand-in.
- The static worker's resolver against Lambda's DNS server. Tests have it find only `localhost`.
- That a bucket which is not Requester Pays ignores that header from a stranger too. MinIO and moto do.
- Which 4xx answers are free. All are counted but 408, 409 and an upload's 400 RequestTimeout, IncompleteBody and BadDigest.
- That a request which its client abandoned is billed. It is counted.
- That `s3:ResourceAccount` admits the scratch buckets: moto stores the policy without applying it.
