# Where the clients disagreed with AWS's documents

These were found by reading. Each is tested against a mock or the stand-in, and none has been seen on AWS. The options that lost were reasoned, not built.

| mismatch | chosen | rejected |
| --- | --- | --- |
| A policy takes up to a minute to spread, and one denied read stopped a job. | A worker on Lambda repeats it for a minute, and the driver shows the denial once a worker's record has it. A survey first goes through without waiting, since it also looks where it may have no right to. | The minute for everyone: a user's own wrong permission would take a minute to be told, and nothing that skysort does changes it. The price that is left: workers are billed for that minute if the denial lasts. |
| A crash left only an exit status. | `LogType=Tail`, from the first crash on. | Always: up to 5 kB more for each reply, on the laptop's link. |
| A stream above a GOAWAY's last id counted as a lost reply. | It counts as not started, and so does `REFUSED_STREAM`. | Sending it again at once, which adds to the load that caused it. |
| Invocations more than 2 s apart each opened a connection. | At most 48 more than the quota needs; then the least busy is used. | No spare ones: a laptop that has changed networks would send into dead connections for 30 s. |
| Each 5 s, all new connections waited for a lookup. | The old answer serves for up to a minute while the next is fetched. | Serving it for ever: a frozen worker's may be hours old. |
| Variables that cannot be decrypted were taken for none. | The command stops, and names `kms:Decrypt`. | Going on, as it did, with one size and no scratch buckets, and without a word. |
