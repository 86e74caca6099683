# asyncio-close-outruns-a-callback

- Status: fixed
- Class: Wrong answers
- Found by: `clients/test`, on busy cores

## How it showed

Each send's callback made the next send. An asyncio producer's `close` succeeded after two of five, and the third was refused inside its callback.

## Cause

A send counts as answered once its result has been handed to the loop. `close` could find none unanswered before the loop had run that send's callbacks.
With threads, the callbacks run first. TypeScript lets its loop turn before it looks.

## Fix

`close` flushes again until no send was made during a flush.

## Cost

`close` waits for sends that callbacks make meanwhile.

## Test

`test_close_waits_for_callbacks_that_a_busy_loop_has_yet_to_run`, in `clients/test`.
