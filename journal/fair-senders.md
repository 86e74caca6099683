# A full node serves its senders fairly

**Decision.** Relays are sure of half of their principal's time in a node. A relay's window follows the pace at which that node reads. A long queue in a relay refuses the youngest sends first.
A usual key has a few sends in flight even after trouble, and a producer hears of all new leaders at once. [The manual](../docs/load-control.md#sending-in-producers-and-relays) has the rules.

## The problem
On [90 real brokers](balance.md#on-90-brokers) a write waited 27 s after a lost zone, while the median broker was a third idle. Relays pushed back 785,000 times.

## A conflict that a window of one had hidden

With a few sends in each new round, `DisagreeingCopiesTest` stored a row behind a conflict. A leader took a queued copy of a named record for proof that the record would be stored, though that copy was itself behind another record of its number.
It no longer does, and with that alone the test passes. Named producers also keep their window of one, since a node of fb4bf858 has the fault. So that test no longer reaches the leader's fix.
