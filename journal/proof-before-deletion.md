# A table deletes only on proof, and names the rest

## The problem

Folders get copied, half restored and emptied. `expire`, `cancel` and a first `append` each took a missing record to mean that nothing had happened, and deleted or hid confirmed rows. Where `expire` did spare something, it often said nothing, so an erasure looked complete.

## The rule

| an object in a table's folders | `expire` |
| --- | --- |
| An expired snapshot lists it, and no kept one. | deletes it |
| A sort wrote it, that the table has recorded as committed or marked as lost, and no kept snapshot lists it. | deletes it |
| An open sort wrote it. | names the sort |
| A sort wrote it that nothing accounts for. | names the sort, on every run |
| It lies outside the table's location, in a sort that names another home, or in [a folder that the table has from its original](bugs/clone-deletes-in-a-shared-folder.md). | leaves it, and counts it if an expired snapshot lists it |
| It has been deleted, and the bucket keeps a version. | judges it as above, and says if any stays |
| anything else | leaves it |

The hint vouches for the last version. Without one, a writer first looks for [signs of later commits](bugs/writers-build-on-a-partial-restore.md).

## The options

All but the chosen ones are reasoned, not built.

| question | chosen | against |
| --- | --- | --- |
| When to look for later commits? | Only with no hint. | Before every commit costs a listing of all data. A stale hint is what an old backup has, and restoring one is allowed. |
| What shows a rewrite's parts to be garbage? | Its commit among the last 80, or a snapshot that names one of its files. | Its mark of the table, as before. That is also on a commit that has yet to be restored. |
| How does `expire` learn of old versions? | It lists them. | One read or write in each bucket misses suspended versioning. `GetBucketVersioning` needs another right, and finds no version that was refused before. |
| Where are former folders kept? | In records that are written with each sort. | Finding them by their files' URLs was built, to cover earlier releases. [It deleted the original's files when a copy was expired](bugs/expire-of-a-copy-deletes-the-original.md). |

## What went wrong on the way

- The search for later commits made `cancel` refuse every sort in a catalog, whose folder has sorts and no versions.
- Three of the first tests passed on 0.11.0 too. The restored sort needs its last pass's cuts, the half restored table must lack its hint, and the suspended bucket needs one `expire` before the erasure. Each was rewritten until it failed there.

## What is left

- The rule was applied to tables and the stand-in. A plain result's `cancel` and `clean` were not changed: an independent tester (a model) half restored 415 results, and none lost a file.
- A sort in a catalog whose open record has been restored, and whose outcome and checksums have not, can still be cancelled.
