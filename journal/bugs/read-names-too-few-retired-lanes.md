# read-names-too-few-retired-lanes

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a read stopped short in a parent, and two generations of lanes are then retired, `read --bookmark` names only the later as missing, and says that it gave all the rest.

One node, and no fault. A lane saves 1,000 messages and splits, and its children save 20. A read with a bookmark stops after 10, by `--count`. The children merge, and all three lanes are retired.
The next read names the children's 20 messages, and says `all but those missing, from the topic's beginning until this read began`. It says nothing of the parent's other 990. It does end with 1.

That breaks H1. It is what the fix of [read-names-only-the-last-retired-lane](read-names-only-the-last-retired-lane.md) left. It showed on fa7f3187 in 2 runs of 2. In the control the first read comes before the split, and the parent is named. It also shows on a5a6928b.

## Cause

`LiveReader.reportOlderAncestors` returns if the bookmark has seen each of the nearest retired ancestors. But a first run notes a claim on every lane before it reads any, so to have seen a child does not mean that its parents were finished.

By reading, it also returns if the lanes are from format 4, since `retiredEnds` is then empty. One run under load through a rolling upgrade fits that: its warnings left out the lanes of 10,230 missed messages.

## Fix

At a gap, a read names every absent lane that its bookmark has seen and not finished, in either format. It then finishes with them, so each is named once.

## Cost

Such a lane may have had no more messages, as the line says.

## Test

`RetiredLaneTest.itNamesOnceAParentInWhichItStoppedShort`. [Its script](../../testing/repro/standbys/read-names-too-few-retired-lanes) passed in one run after the fix.
