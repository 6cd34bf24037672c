# A launcher whose list was in another order denied stored keys, and misplaced new ones

- **Found by:** an independent tester (a model).
- **How it showed:** With one copy, 17 of 30 keys gave 404 there, and 17 of 30 that it acknowledged could not be read elsewhere (measured).
- **Cause:** Only a store checked its place, against its folder.
- **Fix:** The token of a request names the place that its sender takes the store to have, and the number of stores. A store refuses any other with 503.
  It covers the program's version too; a launcher of 0.4.0 now gets 503 (measured).
- **Test:** `a_member_whose_list_is_in_another_order_denies_and_misplaces_nothing` in `crates/local-cloud/tests/store/copies/single.rs`, which failed without it.
- **Cost:** None. Addresses are not compared, so members may still reach each other by different ones.
