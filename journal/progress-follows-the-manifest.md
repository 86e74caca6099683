# An archive's progress follows its manifests

## The problem

A copier reported progress once its receipt was saved in the cluster. But only a manifest makes an object readable, so retention could drop messages that no command could read:
[for ever](bugs/ended-archive-lets-messages-expire.md) if the keeper could not go on, or [until a copier came back](bugs/read-skips-a-lane-without-a-manifest.md).

## Options

None was timed.

| option | verdict |
| --- | --- |
| Start the copier only after the keeper has written a manifest | It leaves the window between each receipt and its manifest. |
| Let the keeper answer through the cluster | It needs a new kind of message, which older keepers do not send. And it says nothing about the copier's own store. |
| Wait until the newest manifest's offsets cover the batch | After a rollback of the cluster, the old history's offsets cover new messages. |
| Wait until a manifest names the object | A keeper names an object, and counts none of it, if it takes its lane for a retired one. |
| Wait for both, in the copier's own store | Chosen. It changes no format, and works beside an older keeper. |

## How it works

`ManifestWatch` reads each manifest in turn, and checks that the store still has the one before. It syncs the manifest's folder, since a link can be seen before its writer has done so.

The wait is a third step of a `PageSink`. Within the second, it would have allowed one batch for each manifest. A copier has six batches under way instead of four.

A slice whose progress stands for 500 ms delays merges. So the keeper no longer gathers receipts for 350 ms before a manifest: it writes at once, and pauses afterwards.

## Cost

Each copier makes three reads for each manifest, and asks for the next every 40 ms while it waits.
