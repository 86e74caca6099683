# close-drops-later-sends

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** P4.
- **Trigger:** a send's callback sends the order's next event while the end of the `with` is waiting. There is no fault.
- **Effect:** 100 of 100 blocks ended with no error, though each had a send that was accepted and then failed. 27 or 28 of those were not stored. 2 of 2. In TypeScript, by hand, 50 of 50 closes hid a failed send.
- **Control:** the program itself waits for the last event.
- **Cause:** `close` flushes only the sends so far, goes on accepting more, and then aborts (`_threaded.py:33`, `_sender.py:137`, `producer.ts:124`; by reading, `aio.py` too).

## Fix

In all three clients, `close` waits until nothing is unanswered, and stops in the same step. It refuses sends once a whole deadline has passed, and then fails, so an endless chain ends.
In TypeScript, a send after `close` has succeeded is an ordinary rejection, which Node reports if nothing awaits it.

## Cost

`close` waits for up to two deadlines while something keeps sending. It takes the new client, and no new format.

## Test

`clients/test` runs "close waits for the sends…", in both languages. See also [its script](../../testing/repro/gateways/close-drops-later-sends).
