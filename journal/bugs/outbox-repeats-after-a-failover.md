# outbox-repeats-after-a-failover

- Status: open
- Class: Wrong answers
- Found by: a tester who read 057b57cd (a model), in the cost of [outbox-after-a-failover](outbox-after-a-failover.md)

## How it showed

After PostgreSQL fails over to an asynchronous standby that has a row but not its number, `OutboxRelay` publishes that row again, under a new ID.

100 rows became 200 messages with 200 IDs, so a worker that goes by IDs would book each twice. If the standby has caught up, they are 100.

## Cause

A row is numbered in a later transaction than its insert, and is sent once that is on the primary's disk. The new primary finds the row without a number, and numbers it under its own timeline, which is another name.

## Why it is open

No fix has been tried. There are two to try:

- Send a row only once every standby that may be promoted has its number. Synchronous replication does that already. The relay could wait for the replication slots instead, and would then stop while a standby is down.
- Give each row a random ID at its insert, and send that with it. On a new timeline, read the topic's end for such IDs before numbering. The old relay must be fenced first.

## Test

[Its script](../../testing/repro/specs/outbox-repeats-after-a-failover), which `OpenBugsIT` runs.
