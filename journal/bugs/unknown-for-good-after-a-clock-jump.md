# unknown-for-good-after-a-clock-jump

- Status: fixed
- Class: Stops
- Found by: [the check](../check-since-a5a6928b.md), on b2720791

## How it showed

After the logs had followed a jump of every clock, and every node was then killed, 47 sends failed for good as unknown within seconds, though a resend should have settled them.

That breaks J11, in one run of `eras`, which held on a5a6928b. The error was `its lane can no longer tell whether it is stored`. No acknowledged message was lost or repeated.

## Cause

A send that is in doubt cannot take a new stamp, so it fails for good if its log finds its stamp too old.

1. A running producer kept its old time until the log's window passed the jump, two minutes later. That is fixed: a leader now refuses a first attempt that is a window behind, and the producer corrects itself. `WrongClocksTest.anOutageMinutesAfterEveryClockJumpedLeavesNoSendUnknown` shows it.
2. In a second run of `eras`, before that fix, all 11 such sends came from producers that started during the cold start. A restarted node welcomed them in era 0, until it heard of a log's leader.

## Fix

A node now takes the era from its own replicas, as they restore and apply (`LaneLog`).

A node with no replica that has seen the era still learns it from its peers, within a second. And while a log is ahead of the clocks, a new producer's first stamp is behind. If that attempt goes unanswered, the send fails as unknown, as [the guarantees](../../docs/guarantees.md) say of wrong clocks. The producer cannot tell that from having been suspended while the log forgot it.

## Test

`WrongClocksTest.aWelcomeFromNodesThatHaveRestartedInALaterEraAndHaveNoLeader`. [Its script](../../testing/repro/suspects/unknown-for-good-after-a-clock-jump) plays `eras`, in which the bug was a race. It has not been played since the fix.
