# Judging files by their content

## The problem

A file was refused only if its name and its first bytes both said that it was another format. Firehose gives its
files no extension, so JSON Lines, gzip and Parquet were cut into records whenever their size divided by 100, and the
job exited 0. So were 100 lines of 99 characters with CRLF.

The opposite mistake is as easy. Any bytes can be records, and among a million random files fifteen start with gzip's
two bytes and 3,900 with `{`. One false refusal fails the job.

## Options

The odds are arithmetic, for a job of a million random files.

| rule | a sound job is refused | misses |
| --- | --- | --- |
| name and magic number, as before | never | every file without an extension |
| magic number alone | always, by gzip | nothing |
| gzip's whole header (37 bits) | 5 times in a million; 3 times in 10 if all the files start with its two bytes | nothing |
| **magic number, and the name or the structure behind it** | a few times in a million | binary records of another size |

For gzip, the structure is that the head inflates. A test draws a million records that start with the two bytes, and none
is refused. ORC has three bytes and nothing fixed after them, so there the file's last bytes decide, at the cost of a request
that real records all but never cause.

## Who judges

The driver cannot read a million heads, and a request for each would double the reads of the first pass. The worker that has a
file's first piece already has its head, so it judges from that. The driver reads up to eight heads, so that the usual
mistake, a whole folder of the wrong format, is refused before anything is written.

A head is judged before its checksum is known, and one flipped bit can take a line ending away. So a refusal is confirmed by
a second read.

## A wrong guess

JSON without line endings was first let through if every record started with the same byte, on the idea that it must then be
padded. The end-to-end test's values had 10 bytes, which divides 100, and were sorted ten at a time. Now each record must
parse as one value.

## Keys repeat

The odds above took every byte for an independent draw. A file of clicks from two sessions has 20 random bytes in its head, and the rest
is text. Two random keys have no control character but a line feed in about one file in 90 (arithmetic), and such a file failed its job.

| rule | why not (reasoned, not built) |
| --- | --- |
| pass if every record ends in a line feed | passes lines of 50 bytes, and still refuses records that have no ending |
| ignore line feeds in keys | passes all text when the key is the whole record |
| count distinct keys | a session's id with a counter after it makes every key distinct |
| **count each byte once in each column of the key** | chosen |

Line feeds in keys are excused unless the keys have enough such bytes to be text by themselves. Lines of one length are never excused,
since they are the sign of a wrong `--record-size`. They must fill the head: the property test found one key with two evenly spaced line feeds.
A repeated binary field outside the key is excused only where every record ends in a
line feed. Without endings it cannot be told from text in a legacy encoding, and needs `--format fixed`.
