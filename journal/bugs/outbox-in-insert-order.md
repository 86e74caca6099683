# outbox-in-insert-order

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

**Wrong answer. Shown.**

- **Outside:** a `bigserial` is drawn at the insert, and says nothing of the order of commits (PostgreSQL's manual, "Sequence Manipulation Functions").
- **Code:** rows that one pass finds are numbered by `id` (`OutboxRelay.java:50`).
- **Effect:** two transactions each insert an event and then update the same order, and the first to insert commits last. If the relay is paused meanwhile, 20 of 20 such orders get `refunded` before `paid`, unlike the database.
  So the order depends on when the relay looks. The example should at least say to lock the order's row before inserting its event.
- **Control:** if the relay runs between the two commits, none of 20 is reversed.

## Fix

A deferred trigger draws the row's ID again at the commit, while the transaction still holds its locks.

## Cost

One more update for each event.

## Test

`OutboxRelayIT`, and [its script](../../testing/repro/specs/outbox-in-insert-order).
