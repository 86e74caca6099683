# unknown-for-good-after-a-clock-jump

- Status: open
- Class: Stops
- Found by: [the check](../check-since-a5a6928b.md), on b2720791

## How it showed

After the logs had followed a jump of every clock, and every node was then killed, 47 sends failed for good as unknown within seconds, though a resend should have settled them.

That breaks J11, in one run of `eras`, which held on a5a6928b. The error was `its lane can no longer tell whether it is stored`. No acknowledged message was lost or repeated.

## Cause

Not traced. No fix was tried.

## Test

[Its script](../../testing/repro/suspects/unknown-for-good-after-a-clock-jump) plays `eras`.
