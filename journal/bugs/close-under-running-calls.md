# close-under-running-calls

- Status: fixed
- Class: Stops
- Found by: reading the code in the first session, and reproduced in the second

## How it showed

Once one handler had called `Braid.close`, the sends of other calls that were still under way failed.

## Cause

From a handler, `close` cannot wait for the workers, but it closed the producers all the same.

## Fix

From a handler it only tells the workers to stop. Another thread waits for them, and then closes the producers.

## Cost

From a handler, `close` returns before the producers are flushed.

## Test

`ClosingClientIT.otherCallsMayStillSendOnceAHandlerHasClosedTheClient`.
