# stored-past-a-conflict

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** P4, "stores nothing after a gap".
- **Trigger:** a named producer replays numbers 1 to 9 of one order, wrongly reuses 10, and sends 11 and 12 without waiting.
- **Effect:** 10 is rightly refused, but 11 and 12 are stored. Sending 10 under a higher number, as the guide advises, would then put it out of order. 3 of 3.
- **Control:** it waits for each receipt.
- **Cause:** `NamedProducers.java:51` takes `after` as met by the other message of that number. The conflict is found only in the answer.
- **Fix:** let `after` carry a digest, or send nothing behind a record until it is answered, for as long as the answers are duplicates.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/stored-past-a-conflict).
