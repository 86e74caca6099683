# bookmark-passes-a-reopened-lane

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

If a rollback reopens a lane that had been retired, `read --bookmark` gives none of its new messages, and reports no gap.

Three nodes. A lane is split and retired after the snapshots, and the bookmark next reads when only the children are left. Two disks go back, and the lane saves 500 messages.
The read gave 0 of them, and ended with 0, `"finished":true,"gaps":false`, in 2 runs of 2. A read with no bookmark gives all 500, and so does the control.
That breaks H2 and X10, and recovery.md's word that such a bookmark stops with `has gone back`. It is what is left of [bookmark-through-a-rollback](bookmark-through-a-rollback.md).

The script could not set up on a5a6928b, which has the older bug.

## Cause

`LiveReader.read` raises each absent ancestor to `Offsets.FINISHED`, and notes no claim for that. `Bookmark.claims` leaves out rows that are `FINISHED`, and the lane's earlier claim is unsealed and still true.
`LiveLanes.requireHistoryOf` ignores the claims on the lost children, since they are absent. So nothing notices that a lane which the bookmark holds to be finished is open.

## Fix

A child knows where its ancestors ended. A bookmark that passes a retired lane now keeps that end as a seal. A read stops with `has gone back` if the lane is there with another end, or has been retired again with another.

A child from before format 5, or from a repair, knows no such ends. The bookmark then takes the lane to have ended where it stopped reading. The first fix kept no end there, and so missed a lane that had been sealed again, and with `--to` an open one.
A bookmark of a5a6928b has no ends, so a read with no `--to` also stops if a lane that it has finished is open.

## Cost

No format changes. By reading, a bookmark that was made after a rollback also stops, if a surviving child says that its retired parent had another number of messages than were read.

A lane that is reopened and retired again between two reads [is noticed from format 6](reopened-lane-expires-unreported.md).

## Test

`RetiredLaneTest`, and [its script](../../testing/repro/suspects/bookmark-passes-a-reopened-lane).
