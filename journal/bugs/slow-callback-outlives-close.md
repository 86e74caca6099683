# slow-callback-outlives-close

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a Python send's callback takes over 2 s, the end of the `with` returns without it, and the send that it then makes is dropped with no error.

- **Promise:** P4, and python.md: "The end of the `with` waits for every send, even those that callbacks make meanwhile, and raises `SendError` if any failed." It is a hole in the fix of [close-drops-later-sends](close-drops-later-sends.md).
- **Trigger:** the callback of "authorized" takes 3 s, and then sends "captured". There is no fault.
- **Effect:** 5 of 5 programs ended with 0 and printed nothing. None of the 5 captures was stored.
- **Control:** the callback takes 1 s. All 5 are stored.
- It also shows on a5a6928b.

## Cause

Callbacks run on the stream's reader, and a send stays in `_unanswered` until they return (`Sender._complete`). So `_Stream.on_tick` takes a slow callback for the gateway's silence, and after 2 s sends the saved message again through another gateway.
The second reader's `_complete` finds the future done, and removes the send while the first is still in its callback. `close_if_idle` then succeeds.
By reading, the same happens when the callbacks of one response take over 2 s together, and callbacks then also run on two threads at once, out of the order of their sends.

## Fix

The thread that has a send's outcome claims it first. Nothing then sends it again or completes it twice, and `flush` and `close` wait until its callbacks have returned. asyncio and TypeScript run no callback on a reader.

A slow callback still holds up later receipts, so after 2 s another stream fetches those, and their callbacks run beside it. To run callbacks strictly in turn would hang one that waits for a later send.

## Cost

None.

## Test

`test_close_waits_for_a_callback_that_outlasts_a_gateways_silence`, in `clients/test`.
On real processes, [its script](../../testing/repro/gateways/slow-callback-outlives-close).
