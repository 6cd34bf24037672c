# A wrong `--record-size` that divides every file's size is sorted as given

- **Found by:** the project's own list of limits.
- **How it shows:** records of 200 bytes, sorted with `--record-size 100`, give a sorted result of their halves.
- **Why it has no fix:** binary records carry no framing, so the same bytes are sound input under both sizes. Records of 100 bytes that
  alternate between two kinds are, byte for byte, records of 200. Any rule that refuses one reading refuses someone's right one. The
  result is what was asked for: the input's records of the given size, each once, in key order.
- **What is checked:** every case that has evidence. That is a size that does not divide a file, lines of another length, the
  signature of another format, and the record size in an earlier result's manifest. The plan prints the first keys.
- [Other tools do no better](../limits-that-peers-share.md), so the manual states it.
