# outbox-repeats-after-a-failover

- Status: fixed
- Class: Wrong answers
- Found by: a tester who read 057b57cd (a model), in the cost of [outbox-after-a-failover](outbox-after-a-failover.md)

## How it showed

After PostgreSQL fails over to an asynchronous standby that has a row but not its number, `OutboxRelay` publishes that row again, under a new ID.

100 rows became 200 messages with 200 IDs, so a worker that goes by IDs would book each twice. If the standby has caught up, they are 100.

## Cause

A row is numbered in a later transaction than its insert, and is sent once that is on the primary's disk. The new primary finds the row without a number, and numbers it under its own timeline, which is another name.

## Fix

A trigger gives a row its number and timeline as its own transaction commits. So a standby has all three or none, and after a failover the row is a plain replay.

Numbers then commit out of order. Each such transaction holds a shared advisory lock, and before a batch the relay waits for those that hold it. It then commits a write of its own, so that no row is sent before it is on the disk.

Two other ways were not built. Waiting for every standby would stop the relay while one is down. Searching the topic for each row needs the old relay to be fenced.

## Cost

Each row's commit reads PostgreSQL's control file, and the relay no longer updates the row. A transaction that is prepared, or makes its constraints immediate, holds the relay until it ends.
Rows that an older relay left unnumbered are numbered at the new one's first start, so a failover to before that start may repeat those.

## Test

`OutboxRelayIT.rowsAreStoredOnceAfterAFailoverToAStandbyThatHasOnlyTheirInsert`, and [its script](../../testing/repro/specs/outbox-repeats-after-a-failover).
