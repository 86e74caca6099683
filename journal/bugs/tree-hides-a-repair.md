# tree-hides-a-repair

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a repair, `lane tree` leaves out lanes that have messages, and the topic's only open lane, and ends with 0.

A lane split, two disks went back, and it split again. The tree has the second split's children, as "merged into" a lane that it does not show. It also lacks the first split's children. `--json` has them all. That breaks N3.

It showed in 3 runs of 3 of another script. It was not tried on a5a6928b.

## Cause

`LaneTree.lines` starts from the lanes with no listed parent, and follows seals. No seal names the first split's children, so they are never shown, and their merge waits for them.

## Fix

The tree also starts from each lane that no listed parent's seal names.

## Cost

None.

## Test

`ViewsTest`. The tester's script passed in one run on the fix.
