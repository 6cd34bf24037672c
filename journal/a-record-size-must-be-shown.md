# A record size is given, or shown

**The problem.** `--record-size` defaulted to 100. A thousand binary records of 64 bytes make 64,000 bytes, which 100 divides, so the sort
exited 0 with 27 of them whole (measured). The user had said nothing wrong; the default had.

**The rule.** Without `--record-size`, every file must show that its records have 100 bytes. The sample judges a few, and workers judge the rest
by the 8 KiB that they already read to recognise other formats. So it costs no request.

| option | verdict |
| --- | --- |
| always require the flag | Right, but it breaks the main job on `gen`'s files, and every merge of results, where nothing is in doubt. |
| look for any period in the bytes, such as a constant column | Reasoned, not built. Records of 200 bytes with padding at bytes 50 and 150 have a period of 100, and zeros have every period. |
| take the size that a file shows, whatever it is | Reasoned, not built. The key's place would still be a default, which nobody has looked at. The error names the size instead. |
| **accept only named signs** | Chosen: a manifest, the size in a name of `gen`, a line feed at the end of every record, and the two binary forms of `gensort`. |

**Wrong guesses.**

- That `gen`'s names showed the size already. They held a hash of the layout, so `gen --record-size 64` and then `sort` cut records up like any
  other input. The names now end in `.64B.dat`. To hide the size in the hash would have left 5 bits to tell one data set from another.
- That `gensort`'s binary records have constant bytes. An early version's do. In samples of a later one, each of the 100 columns has at least 236 values
  in 2,000 records (measured). But each record is ten steps of one random sequence under fixed masks, and the next record starts one step later. So
  bytes 20 to 27 of one, XOR bytes 10 to 17 of the next, are a constant, with skewed keys too.
- That a line feed at every hundredth byte is enough. Records of 50 bytes have those too, so the shortest such period counts.

**What is left.** A size that the user gives is believed ([why](bugs/wrong-record-size.md)). A binary file of under six lines shows nothing, and needs the flag.

**Tests.** `crates/cli/tests/jobs/record_size.rs`, and those in `core/src/input/width.rs`. The other jobs' tests sort random records, so their
harness gives the size. Their data, seeds and limits are unchanged.
