# replay-gets-a-group-overtaken

- Status: fixed
- Class: Stops
- Found by: a tester of the clients

## How it showed

A group with a limit on lag was stopped as overtaken during a long replay, though it had handled every live message. The seek that the error asks for then forgot the rest of the replay.

## Cause

A replaying slice kept its offset in the lane still, so every later run of the lane counted as owed to the group.

## Fix

In a group with a limit, the leader scans the lane for the slice's range once a second, and the slice passes offsets that hold nothing for it (`ReplaySender.passEmptyOffsets`). A live message that waits behind a replay is still owed, and counts towards the limit, as the guarantees say.

## Cost

One more scan of the lane's index for each replay, in groups with a limit.

## Test

`ReleaseTest.aLongReplayDoesNotGetItsGroupOvertaken`.
