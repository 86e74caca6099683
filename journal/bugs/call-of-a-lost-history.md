# call-of-a-lost-history

- Status: fixed
- Class: Wrong answers
- Found by: a reader (a model), and then shown in the simulator

## How it showed

Two of a log's disks went back during a call of 20 s. Another worker was given its sub-key, though the first was alive and heard.

## Cause

The log had forgotten the grant. A restarted node waited for one lease, and not for calls.

## Fix

While a slice is in a call and its lease is overdue, its worker says so with each status (`Progress.IN_A_CALL`). A node notes those that it hears of in its first lease (`EarlierCalls`).
Its logs deliver nothing to that group while such a call goes on under a grant that they do not know.

## Cost

It needs format 5, and a worker of this release. After a restart, a group may wait for such a call, up to its `handlerTimeout`.

A leader that has not restarted does not wait. Nor does a lane wait for a call in another log, as in a child whose seal it has lost. Neither has been shown.

## Test

`RolledBackClientsTest.aLongCallOfTheLostHistoryOverlapsNoOther`.
