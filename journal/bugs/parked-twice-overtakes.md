# parked-twice-overtakes

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a lost history is copied in, a release gives a sub-key's newer messages while older ones stay parked.

It breaks B9 for messages that were all acknowledged after the rollback, which X10 and X19 do not excuse. Two disks go back, with `trust-disk`. A sub-key is parked with a new message, and again as node 3 copies its lost one in. A later message follows the repair.
After one `group release`, three sub-keys of four got the lost message and the later one, without the one between. It showed in 2 runs of 2. In a random run, further releases then gave the earlier ones last.
If node 3 does not return, all are in order. The script cannot set up on a5a6928b, which copied nothing.

## Cause

The lane of copies has no parent, so it parks the sub-key under an ID of its own. The repair's merge inherits both (`Parking.inheriting`).
The child's messages become letters of each, and a release replays only one. So whichever is released first gives those, ahead of the other's older letters.

## Fix

A sub-key's rows are one queue, in the order of the lane's list. Only the last takes the lane's messages. A release of any row starts the first, and each releases the next once its letters are handled.
If one fails again, all stay parked. A discard applies to the first row, and is refused for another.

One row in place of both was not built: a letter's ID holds its row's, so that needs a new format.

## Cost

None in format: only the leader's choices change. `group describe` lists parked sub-keys by lane, and no longer by ID.
The copied message may still come after the one that was saved between the rollback and the copy, as it does with no parking.

## Test

`ParkedTwiceTest`, and [its script](../../testing/repro/suspects/parked-twice-overtakes).
