# undeclared-poison

- Status: open
- Class: Stops
- Found by: a tester who attacked the fix of [partial-outage-dead-letters](partial-outage-dead-letters.md), whose cost it is

## How it showed

The example ledger failed for ever on an order ID with a NUL. A limit on attempts used to park it. Now it was only reported, and after a split the lane's children waited for an operator.

## Cause

Only a `PoisonMessageException` counts towards the limit. A handler that was written before that existed, or that meets poison which its author did not foresee, throws something else.

## Fix

None is possible while an outage is to dead-letter nothing, as that page shows. The two promises contradict each other, and a wrong answer is worse than a stop, so the fix stays.
The example now calls PostgreSQL's data errors poison, and `group alter --attempts` says what counts.

## Cost

None.

## Test

`SealedPoisonTest.soIsOneThatTheHandlerDoesNotCallPoison` is marked. `PoisonPaymentIT` tests the example.
