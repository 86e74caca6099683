# generator-handler-is-acknowledged

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A TypeScript worker whose handler was an `async function*` committed 100 messages of 100, and handled none. It logged nothing, and a sound worker that came next got nothing.

## Cause

The worker took any return for an acknowledgement. A generator returns before its body runs.
Python's asyncio worker did the same if its handler returned a generator, or a coroutine that lacked an `await`. Python's threaded worker already refused these.

## Fix

Such a result fails the batch and stops the worker, and `run` ends with a `TypeError`.

## Cost

One check of a type for each call. The batch uses up an attempt. It takes the new client, and no new format.

## Test

`clients/test` runs "a handler that never ran acknowledges nothing", in `client.test.ts` and `test_client.py`.
