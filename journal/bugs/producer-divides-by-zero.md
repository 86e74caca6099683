# producer-divides-by-zero

- Status: fixed
- Class: Stops
- Found by: [the check](../check-before-0.3.0.md), on fc532dbf

## How it showed

In `retries`, no answer reached the clients for some seconds after a split. As answers came again, two producers with a deadline of 1 s ended: `the producer has stopped, after java.lang.ArithmeticException: / by zero`.
All their later sends failed for good (J11, G5.3). Nothing that was saved was lost, and no answer was false.

## Cause

**This is from reading, since the producer logged no stack for that failure.** It is the only division on a producer's path that was found able to meet a zero.

When a lane is sealed, `ProducerCore.reroute` shares its narrowed window among the lanes that its numbered sends go to. A surge's backlog, which is new since 0.2.0, inherits by the same count.
The count is 0 if every numbered send has already failed, while a backlog waits behind them.

## Fix

`Window.inherit` divides by at least 1. That changes nothing but the case that threw.

One more run of `retries`, on a build that would have logged that case, did not meet it. No producer stopped, but its record was not judged. So no real run has confirmed the cause.

## Leads

- A producer that stops on its own failure does not log that failure's stack.
- As each of the two stopped, `failAll` then threw a `NullPointerException` in `UnansweredSends.unlink`. It had cleared the sends, and a batch of acknowledgements was still to run. Every send had been answered by then. That is fixed (`UnansweredSendsTest`).

## Test

`WindowTest` has the case of no lanes. No test reaches it through a producer.
