# A return to skysort's own role forgot an input

- **Found by:** an independent tester (a model).
- **How it showed:** A deployment went from its own role to a given one, got another input, and went back with `--role`. A later `--output`
  around that input made it writable, with no warning (measured, on moto).
- **Cause:** Under a given role the locations are kept in the function's tags. Back on its own role, a deploy read them from that role's
  policy, which had stood still. So did a deploy that left the role a second time.
- **Fix:** `--role` with the ARN of skysort's own role is planned as that role, so its policy is written. A return to it is refused, with nothing
  changed, unless the tags and the policy agree on all that the command does not name. The error lists the tags' locations, and `--replace` is the way on.
  Tags never add to the policy, and are emptied once it has left them behind.
- **The same mistake elsewhere:** A return that 0.5.0 made, or someone without `iam:GetRole`, still leaves an input in the tags alone. Any later deploy that reads
  the policy stops until that input is named again, or `--replace` is given. A return also brought back an output that had been withdrawn meanwhile.
- **Wrong guess:** The first fix let the tags outrank the policy. Another tester (a model) showed that a denied `deploy --role` then left tags by which the next
  plain `deploy` made a whole bucket writable, and that a location which 0.4.0 had revoked came back. It was undone. Both scripts pass with the present fix (measured).
- **Test:** In `tests/interop/test_deploy.py`, the three `test_a_return_to_the_own_role_…` and `test_an_input_that_only_the_tags_have_is_neither_granted_nor_made_writable`
  fail with 0.5.0 (measured). `test_a_given_role_that_was_denied_adds_nothing_to_the_own` guards against the wrong guess. The first tester's script now ends at the refusal.
- **Cost** (reasoned): After a change of locations, a return takes `--replace`. So does the next deploy after a denied `deploy --role --input …`, unless it names that input.
  To empty the tags takes `lambda:TagResource`. Without `iam:GetRole`, the own role cannot be told from an administrator's of that name, and its policy is only printed.
