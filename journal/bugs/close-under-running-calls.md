# close-under-running-calls

- Status: fixed
- Class: Stops
- Found by: reading the code, and later reproduced

## How it showed

Once one handler had called `Braid.close`, the sends of other calls that were still under way failed.

## Cause

From a handler, `close` cannot wait for the workers, but it closed the producers all the same.

## Fix

From a handler it tells the workers to stop, and flushes the producers. Another thread waits for the workers, and then closes the producers.

The first version did not flush, and that thread could be a daemon. A tester had a process end with two thirds of its sends unanswered.

## Cost

None.

## Test

`ClosingClientIT.otherCallsMayStillSendOnceAHandlerHasClosedTheClient`, `CloseFromAHandlerIT`.
