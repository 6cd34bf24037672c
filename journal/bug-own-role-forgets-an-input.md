# A return to skysort's own role forgot an input

- **Found by:** an independent tester (a model).
- **How it showed:** A deployment went from its own role to a given one, got another input, and went back with `--role`. A later `--output`
  around that input made it writable, with no warning (measured, on moto).
- **Cause:** Under a given role the locations are kept in the function's tags. Back on its own role, a deploy read them from that role's
  policy, which had stood still. So did a deploy that left the role a second time.
- **Fix:** Where the function has such tags, they come before the policy. A deploy with the own role keeps them current, and writes them first.
- **Test:** `test_a_return_to_the_own_role_keeps_an_input_that_was_added_meanwhile` in `tests/interop/test_deploy.py`.
- **Cost:** Once a function has these tags, a change of locations needs `lambda:TagResource` with the own role too. A location that
  0.4.0 or earlier then adds to the policy is not in the tags, and must be named again (both reasoned).

**That fix has been undone, and the bug is open.** Another tester (a model) showed that it was worse. Since the tags outranked the policy, a denied `deploy --role` left tags by which
the next plain `deploy` made a whole bucket writable, and a location that 0.4.0 had revoked came back. Tags that hold a digest of the policy which they continue have not been tried.
The test is expected to fail.
