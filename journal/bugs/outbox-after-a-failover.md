# outbox-after-a-failover

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

**Loss. Shown,** on PostgreSQL 15.

- **Outside:** by default a standby is asynchronous, and `synchronous_commit = on` waits for none (PostgreSQL's manual, "Log-Shipping Standby Servers"). So a failover may take the counter back.
- **Code:** the relay takes a committed number for permanent (`OutboxRelay.java:41-48`), and keeps its name. It ignores each send's answer (`:131`), so `PRESUMED_DUPLICATE` passes `flush`, and the row is deleted (`:111-113`).
- **Effect:** the standby is 500 rows behind, and the lane has just been split. Of 1,000 rows that are committed on the *new* primary, 40 are deleted and never stored.
  The relay then ends with `NumberConflictException` at every start, and the other 960 stay in the table. Nothing names the 40.
  `docs/named-producers.md` asks for a new name after a restore from a backup. A failover has no operator to do that, and is not mentioned.
- **Control:** if the standby has caught up, all 1,000 are stored.

## Fix

A row's name now includes the database's system identifier and timeline, as they were when it was numbered. So a counter that goes back counts under a new name. And `flush` [confirms only what is proved](presumed-duplicate-is-not-stored.md).

## Cost

One more column. A row that reached an asynchronous standby without its number was then published again, until [that was fixed](outbox-repeats-after-a-failover.md).

## Test

`OutboxRelayIT`, and [its script](../../testing/repro/specs/outbox-after-a-failover).
