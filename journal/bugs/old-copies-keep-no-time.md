# old-copies-keep-no-time

- Status: open
- Class: Wrong answers
- Found by: the model that fixed [copies-get-new-times](copies-get-new-times.md), of which this is the rest

## How it showed

A standby in format 4 got its copies some seconds late, and was switched to. A read there of the span in which they were first saved gave 0 of 100 messages, with status 0 and `"gaps":false`. Where the format had been raised first, the read said that it was partial.

By the code, `--offline` does the same on an archive that an older copier began.

## Cause

A copy has the time of its copying, and format 4 stored nothing that tells a copy from another message. A promoted topic keeps no trace of having been a standby either. So the read can only tell that a span ends before the topic was created at this site.

## Fix

None was built, since what would be needed was never stored, and format 4 cannot store it now. A read could call every span of format 4 partial. That would fail each such read of every upgraded topic, though most hold no copy.

Raise the format before mirroring to a site. For older copies, read the span where they were first saved, or give no `--to`.

## Cost

None.

## Test

[Its script](../../testing/repro/standbys/old-copies-keep-no-time), which `OpenBugsIT` expects to fail.
