# generator-handler-is-acknowledged

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A TypeScript worker whose handler is a generator commits every message, and handles none.

It breaks B10: every group gets every saved message. It takes a mistake by the user: an `async function*` as the handler. The type `Handler` allows one, and Python refuses one.
In two runs of two, 0 of 100 messages were handled. The worker logged nothing, the group's lag was 0, and a sound worker that came next got nothing.
In the control, a plain `async` function handled all 100. It was shown on a5a6928b.

## Cause

`worker.ts:167` awaits the handler's result, and reports the batch as handled. A generator returns at once, and its body has not run.

## Fix

None yet. If the result is a generator or an async generator, fail the batch and reject `run`, as `_threaded.py` does.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/connectors/generator-handler-is-acknowledged).
