# hung-call-blocks-the-rejoin

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** P6, P5.
- **Trigger:** one of a worker's eight calls hangs and times out, and the worker goes on. At any later time its gateway is restarted.
- **Effect:** the worker never joins again, and `run` does not return: 0 of 100 messages. 2 of 2 each for threads and asyncio, and once in TypeScript, where `stop` hangs too.
- **Control:** no restart.
- **Cause:** `_member.py:140` and `worker.ts:126` wait for every call, with no timeout.
- **Fix:** wait for a call only until its timeout, and join with that many fewer places.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/hung-call-blocks-the-rejoin).
