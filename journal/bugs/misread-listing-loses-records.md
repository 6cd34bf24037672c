# One flipped bit in a listing lost a file

- **Found by:** an independent tester (a model).
- **How it showed:** Over plain HTTP, a size of 1000000 arrived as 0000000. The job committed without that file.
- **Cause:** Bytes of input were checked, but the listing that chose them was believed.
- **Fix:** Without TLS, each page is read until one reading has only what another has. Equality would not do, since a store may end a page anywhere. The size of an INPUT that is one file is read twice too.
- **Not chosen:** Comparing sizes when files are read costs no request, but misses a file that seems empty, and a name that has become a hidden one.
- **Left:** A page's token is not compared, since a store may give a new one each time.
- **Test:** `tests/interop/test_misread_listing.py`. The two tests that count a driver's pages now run over TLS, with the same counts.
- **Cost:** None over TLS. Otherwise the input's listing takes twice the requests and time (reasoned).
