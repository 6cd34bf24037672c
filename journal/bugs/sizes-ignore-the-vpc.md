# A function's smaller sizes stay in its earlier network

- **Found by:** an independent tester (a model).
- **How it showed:** After the function was put in a VPC, or taken out, `sort` invoked sizes that were still where it had been. `deploy` called them up to date.
- **Cause:** A published version keeps its network, and only code and role were compared.
- **Fix:** `deploy` notes the VPC, subnets and security groups in the variable `SKYSORT_NETWORK`, and publishes the sizes again if they differ. Until then a job uses only the function itself, with no smaller size and no companion. Asking Lambda about each alias would have needed more rights.
- **Test:** `tests/interop/test_vpc.py`, against moto. It has not met AWS.
- **Cost:** A job between a move and the next `deploy` has only full-size workers, and its laptop drives.
