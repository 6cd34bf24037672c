# The manifest garbled keys that are bytes or UUIDs

Found by an independent tester (a model). `first_values` and `last_values` were mostly U+FFFD, and two different UUIDs came out equal,
because every text key was read as lossy UTF-8. `first_key` and `last_key`, which skysort itself uses, were right.

A key whose column is binary is now written in hexadecimal, as `cat` writes it and `--key` takes it. The test is
`the_manifest_has_bytes_in_hexadecimal`.

Cost: a program that read such values as text must decode them. That includes strings that their writer did not annotate.
