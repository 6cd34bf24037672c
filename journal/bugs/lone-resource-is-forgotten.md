# `deploy` forgot an input whose policy had been saved again

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Once a statement's one `Resource` was a string, and not a list of one, the next deploy dropped that input.
- **Cause:** IAM allows both, and only lists were read.
- **Fix:** Both are.
- **Test:** `a_lone_resource_may_have_been_saved_without_its_list`, in `crates/deploy/src/access.rs`.
- **Cost:** None.
