# newcomer-overtaken

- Status: fixed
- Class: Stops
- Found by: seed 813035 at 5e4459dc

## How it showed

Two nodes of one log were drained. One new replica was added, and the other had copied the log and was never added. Its node never became ready.

## Cause

A leader adds a newcomer once it has heard its epoch. But replicas forgot the epoch of any non-member that was older than some member, taking it for a removed one. Here the newcomer that was chosen later got in first.

## Fix

An epoch is also kept until the directory has dropped its replica (`EpochFile.isOrMayJoin`).

## Cost

None.

## Test

`MembershipTest.aNewcomerIsAddedThoughOneThatWasChosenLaterGotInFirst`.
