# copies-get-new-times

- Status: open
- Class: Wrong answers
- Found by: a model, which tried a limit that the manual admits

## How it showed

After a switch, a promotion or a restore, a read of the span in which messages were first saved can leave them out, and report no gap.

`braid read --from --to` gave 100 messages at the source. For the same span it gave none at a promoted standby, and none after a restore. It ended with status 0, and `"gaps":false`. Without `--to`, the standby gave all 100.

## Cause

A copy gets the log time of its copying, and reads go by log time.

## Fix

None was tried. A copy would have to store its first time, and lanes would need an index of those times, which do not rise with the offset. Until then, read old spans from the old site's archive.

## Test

`testing/repro/suspects/copies-get-new-times`, which `OpenBugsIT` runs.
