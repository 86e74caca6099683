# undeclared-poison

- Status: open
- Class: Stops
- Found by: a tester who attacked the fix of [partial-outage-dead-letters](partial-outage-dead-letters.md), whose cost it is
- Summary: A limit on attempts ignores poison that the handler does not call so, and a later split then waits for an operator
- Fix: argued

## How it showed

The example ledger failed for ever on an order ID with a NUL. A limit on attempts used to park it. Now it was only reported, and after a split the lane's children waited for an operator.

## Cause

Only a `PoisonMessageException` counts towards the limit. A handler that was written before that existed, or that meets poison which its author did not foresee, throws something else.

## Fix

None is possible while an outage is to dead-letter nothing. A handler that throws on one message for a time T, and on no other, has met either poison or a row that is locked for T. Braid sees the same calls and the same exceptions in both runs.
Whenever it parks the poison, a lock that lasts a little longer parks a sound payment. Nor can the children go on without parking it, since promise 3 says that they wait. A wrong answer is worse than a stop, so the fix stays.

The message is reported as stuck, and `group dead-letter` frees the lane. The example now calls PostgreSQL's data errors poison, and `group alter --attempts` says what counts.

[`group pass`](../passing.md) lets the children go on, and needs no judgement of the message. It is off by default.

## Cost

None.

## Test

`SealedPoisonTest.soIsOneThatTheHandlerDoesNotCallPoison` is marked. `PoisonPaymentIT` tests the example.
