# waiting-sends-overtake

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients' fixes, who also wrote the fix

## How it showed

Four threads numbered their sends to one sub-key under the producer's monitor, through a full buffer, with no fault. Of 2,000, 176 to 192 were stored after later ones.

## Cause

A send that waits for room releases the monitor. Such sends woke in any order, and a new one could take the room before them.

## Fix

Those of a sub-key wait in the order of their calls (`WaitingSends`). The same runs then had none out of order.

## Cost

A send in a callback cannot wait, so it is refused if an earlier one of its sub-key is waiting. 32 threads on one sub-key saved 370 to 760 messages a second, and not 440 to 1,220, on busy cores.

## Test

`WaitingSendTest.aLaterSendDoesNotOvertakeIt`, and `WaitingSendsIT`.
