# pledge-returns-unnoticed

- Status: fixed
- Class: Loss
- Found by: a tester's attack on the first fix of [released-pledge-returns](released-pledge-returns.md), and a reviewer's reading

## How it showed

As that bug, but the controller's third node never restarted. It was frozen, and woke as the leader; or it was cut off, and reached one of the two snapshots first. Logs reopened without node 4, lost about 500 messages, and used their offsets again.

## Cause

Restarts were counted only at an election, by new epochs. A leader that wakes has no election, and a replica testifies before it has taken an epoch.
They were counted from the moment at which a replica last applied a change, which in a replay may be after the restarts.

## Fix

Each entry of the controller's log records its replicas' epochs, and the leader compares the last record with what it knows before every entry (`Restarts`).

- Two new epochs begin a term, and release every pledge.
- After one, it proposes nothing until each other voter has reported that epoch, from a process that still has its own recorded one. After 1 s it assumes the worst.
- News of epochs and pledges waits for one commit. Whoever acknowledges that has shown its epoch, so no replica joins on what a deposed leader took in.

## Cost

- After a restart of one of its replicas the controller pauses for a heartbeat, and for 1 s at most. If the third is lost just then, every pledge is released.
- A pledge, and a restart on one, take one more commit.
- **Protocol and format.** A list at the end of a heartbeat, and of each entry of the controller's log. Old entries are read as having none.

## Test

`LostNewsTest.norDoesAPledgeComeBack…`; on real processes, `LostNewsIT`. No test has the replay, or fails without the wait for a commit: both are by a reading. The model has neither.
