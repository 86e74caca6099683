# copies-get-new-times

- Status: fixed
- Class: Wrong answers
- Found by: a model, which tried a limit that the manual admits

## How it showed

After a switch, a promotion or a restore, a read of the span in which messages were first saved can leave them out, and report no gap.

`braid read --from --to` gave 100 messages at the source. For the same span it gave none at a promoted standby, and none after a restore. It ended with status 0, and `"gaps":false`. Without `--to`, the standby gave all 100.

## Cause

A copy gets the log time of its copying, and reads go by log time.

## Fix

Each lane keeps the time of its last copy, whether a mirror, a restore or a rollback made it, and `DateCopies` asks for that. A read whose span ends by then says that it is partial, and ends with 1. So does any read of a standby that has an end, since more copies may come. An archive stores that time as it begins.

Copying only makes a time later. So a span with no end, a seek and a group's start miss nothing, unless the new site's clocks are behind the old one's.

To give just the messages of the span, a copy would have to store its first time, and lanes would need an index of those times, which do not rise with the offset. That was not built. Nor could the controller keep the time of a promotion: that would change a topic's frozen bytes, and miss the copies of a rollback.

Format 4 stored nothing that tells a copy from another message. So [each of its messages counts as one](old-copies-keep-no-time.md).

## Cost

Such a read ends with 1 even if it missed nothing. A read with `--to` makes one more call for each lane. Format 5 gains a call, its answer, and a last part of a checkpoint, which is left out where there is no copy.

## Test

`CopiedTopicIT`, and `CopyTimesTest` for checkpoints. In one run of [its script](../../testing/repro/suspects/copies-get-new-times) after the fix, the read still gave 0 of the 100 messages, but ended with 1 and `"gaps":true`.
