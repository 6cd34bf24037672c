# With a given role, an added output made an earlier input writable

- **Found by:** independent testers (models), as what the [first fix](given-role-policy-incomplete.md) left.
- **How it showed:** After `deploy --role R --input s3://data/raw/ --output s3://data/sorted/`, the policy for `deploy --output s3://data/` had no
  Deny for `raw/`. The one for `deploy --input s3://data/` denied writes in `sorted/` (measured, on moto).
- **Cause:** What one location needs depends on the others, and only the role's policy, which skysort may not read, recorded them.
- **Fix:** The function keeps them in its tags, and every printed policy is whole. They go along to another role, from skysort's own too if its
  policy may be read. Where there are no tags, as after 0.4.0, the deploy goes on, prints no policy, and asks for every location with `--replace`.
- **Test:** `test_an_output_that_is_added_to_a_given_role_leaves_an_earlier_input_read_only` and
  `test_an_input_that_is_added_to_a_given_role_leaves_an_earlier_output_writable` in `tests/interop/test_deploy.py`, which were expected to fail, and
  the three after them.
- **Cost** (reasoned): A deploy that adds a location writes tags, and waits 2 s to see whether another has overwritten them. A given role's locations
  must now fit one policy of 10,240 characters. They take at most about 27 of the function's 50 tags. A location that is named only under `--dry-run`, or
  only to an earlier version, is not remembered; the dry run says so, and
  `test_a_later_policy_for_a_given_role_has_the_location_of_a_dry_run` is expected to fail.
- **Wrong guesses:** Variables hold 4 KB in all, and changing them changes the function under running jobs. One tag for each location would need no wait,
  but would allow fewer than 50 locations.
