# old-copies-keep-no-time

- Status: fixed
- Class: Wrong answers
- Found by: the model that fixed [copies-get-new-times](copies-get-new-times.md), of which this is the rest

## How it showed

A standby in format 4 got its copies some seconds late, and was switched to. A read there of the span in which they were first saved gave 0 of 100 messages, with status 0 and `"gaps":false`. Where the format had been raised first, the read said that it was partial.

By the code, `--offline` does the same on an archive that an older copier began.

## Cause

A copy has the time of its copying, and format 4 stored nothing that tells a copy from another message. A promoted topic keeps no trace of having been a standby either. So the read can only tell that a span ends before the topic was created at this site.

## Fix

Any message of format 4 counts as a copy, so a span that ends before the last of them is partial. They are those with no stamp. A log that goes from format 4 to 6 dates its lanes then, and an archive is judged as in [old-copies-claim-too-much](old-copies-claim-too-much.md).

## Cost

Such a read with `--to` ends with 1, though most topics hold no copy. It prints the same messages.

## Test

`CopiesTest`, `OldHistoryIT.noReadClaimsASpanOfFormat4`, and [its script](../../testing/repro/standbys/old-copies-keep-no-time).
