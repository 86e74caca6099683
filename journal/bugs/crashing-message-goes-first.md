# crashing-message-goes-first

- Status: fixed
- Class: Stops
- Found by: CI, in which `ConsumeIT` failed now and then. A model found the cause

## How it showed

One message kills the program of `consume --exec`, and a supervisor starts it again. On a busy machine twelve starts were not enough for the 39 other orders of its lane.

The program was made to note what it was sent. In some runs it got the bad message and nothing else, start after start: `group describe` showed 11 attempts, and one slice. In the others it got 250 ms of work at each start.

## Cause

There were two, and both were races that [the earlier fix](crashing-message-is-never-stuck.md) usually won.

- **The message was not isolated.** `consume` begins to close as soon as its program has failed, and fails the calls only once it has killed the program's descendants. So the leader could hear first that the worker takes no more work, and recall the slice whole. Only a slice that came back *unasked* was isolated.
- **Once isolated, it gave the others only 250 ms.** After that it took the first gap among the calls, and with 128 calls at once there is nearly always one. A worker cannot tell a gap from the end of a backlog.

The first guess was that the report of the failure is lost as the process ends. It was not: the leader had counted every attempt.

## Fix

The leader decides, since it knows the backlog. It notes a message that was given up as after a timeout, but with another error. It sends nothing of that slice until the message is isolated, whichever way the slice came back.
From the second such attempt it also holds the message back until the lane's other slices have reached where the lane then ended, unless they are stuck too.

A growing pause at each grant would have been simpler. But a mended program that is run with `--idle` might then never be sent the message.

These are the starts until the other orders of `ConsumeIT`'s workload were handled, with one node, on three cores of a shared machine whose other load varied. *Busy* is three such trials at once.

| the program | before | after |
| --- | --- | --- |
| dies, alone | 4, 5, 5, 5, 5, 5; and earlier 3, 4, 5, 7 | 3, in 7 trials of 7 |
| dies, busy | 9, and over 12 in three trials | 3, in 9 of 9 |
| hangs, busy | 5, 5, 5, 5, 6, 6, 6, 7 | 3, in 9 of 9 |

[Other lanes](crashing-message-overtakes-other-lanes.md) are not waited for.

## Cost

Such a message waits up to 30 s at each grant, while its lane has a backlog. The traces of seeds 1 to 60 are unchanged.

## Test

`SlowFailuresTest.aMessageThatEndsItsHandlerGoesLastFromTheThirdStart`, with the worker leaving before its report and after it. `ConsumeIT` is unchanged.
