# stored-past-a-conflict

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** P4, "stores nothing after a gap".
- **Trigger:** a named producer replays numbers 1 to 9 of one order, wrongly reuses 10, and sends 11 and 12 without waiting.
- **Effect:** 10 is rightly refused, but 11 and 12 are stored. Sending 10 under a higher number, as the guide advises, would then put it out of order. 3 of 3.
- **Control:** it waits for each receipt.
- **Cause:** `NamedProducers.java:51` takes `after` as met by the other message of that number. The conflict is found only in the answer.

## Fix

The leader compares a repeat before it proposes it, and refuses the new appends that follow one which is not proved. The log's rule is unchanged.

## Cost

One more look-up for each numbered append. No format changes.

## Test

`ProvedDuplicatesTest.nothingIsStoredPastAConflict`, and [its script](../../testing/repro/gateways/stored-past-a-conflict).
