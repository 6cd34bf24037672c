# An OUTPUT in a scratch bucket was accepted, and `undeploy` deleted the result

- **Found by:** an independent tester (a model).
- **How it showed:** `deploy --output` and `sort --local` took a folder in the deployment's own scratch bucket with no word. `undeploy` then
  deleted the committed result as "intermediates" (measured on moto). The bucket's expiry covers it too.
- **Cause:** Nothing compared a location with the scratch buckets' names.
- **Fix:** `deploy` refuses an input or output, and `sort` and `gen` an OUTPUT, in a bucket that is named as `deploy` names them:
  `skysort-scratch-`, 16 hexadecimal digits and a number. The name decides, since `--local` does not look at the function, and another
  function's buckets are no safer. Only the locations of the command are checked, so a deployment that has such a one already can be updated and undeployed.
- **Test:** `test_no_data_is_put_in_a_scratch_bucket` in `tests/interop/test_deploy.py`.
- **Cost:** An unfinished job in such a bucket can be cancelled, but not resumed.
- **Left as it was:** `sort` and `cat` still read from there, which gets a result out. `undeploy` deletes what an earlier version has put there.
  The stand-in's scratch buckets neither expire nor are deleted, and are not refused.
