# `doctor` passed a deployment that could not sort

- **Found by:** an independent tester (a model).
- **How it showed:** A user who might not invoke `skysort-extra-1` or `skysort-driver` got exit 0, and the sort then failed.
- **Cause:** It ran each size on whichever function came next, and never the drivers'.
- **Fix:** It runs every function by name, and tries the rights in S3 from the drivers' too.
- **Left:** It does not try whether the drivers' role may invoke workers.
- **Test:** `tests/interop/test_doctor.py`.
- **Cost:** One short invocation for each function.
