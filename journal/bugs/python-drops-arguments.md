# The Python package dropped arguments in silence

- **Found by:** an independent tester (a model).
- **How it showed:** `where=[a, b]` kept only `b`, `folder_colums=False` was ignored, and `verify(input=[])` read no input.
- **Cause:** The program judges all options, but `False` and an empty list give it no word to judge. On the command line too, a second `--where` replaced the first.
- **Fix:** `False` must name a switch in the program's help, and a list an option that takes several values. A second `--where` is refused.
- **Test:** `tests/package/test_options.py`, and `a_second_condition_does_not_replace_the_first`.
- **Cost:** One more start of the program, the first time that a command gets a `False`.
