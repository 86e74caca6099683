# read-claims-too-much

- Status: fixed
- Class: Wrong answers
- Found by: a model that read `braid read` and the restore, and then ran each case on a real node

## How it showed

In the first three, the command ended with 0, and said that it had read all of a span.

| case | cause | fix |
| --- | --- | --- |
| `--to` named a time that passed during the read. 20 messages from before it were missing | The summary compared that time with the end of the read | It is compared with the start |
| A bookmark was made on the cluster, 20 messages expired, and an archive began. With `--archive`, the read skipped them | Only a new bookmark noted what had expired before the archive | It is refused |
| An archive's group was deleted, and a lane with 20 later messages was retired. With `--archive`, the read skipped them | It assumed that no lane is retired before it is archived | It is refused once that group is gone or overtaken |
| A restored group no longer passed its stuck sub-keys | Manifests lacked that setting | They have it |

## Cost

The two refusals also come when nothing is missing. Naming the gap instead would need the last offset of a retired lane, which nothing keeps.

## Test

`ReadIT` and `ArchiveIT`.
