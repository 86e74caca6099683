# hung-call-blocks-the-rejoin

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** P6, P5.
- **Trigger:** one of a worker's eight calls hangs and times out, and the worker goes on. At any later time its gateway is restarted.
- **Effect:** the worker never joins again, and `run` does not return: 0 of 100 messages. 2 of 2 each for threads and asyncio, and once in TypeScript, where `stop` hangs too.
- **Control:** no restart.
- **Cause:** `_member.py:140` and `worker.ts:126` wait for every call, with no timeout.

## Fix

A worker waits for a call only until its timeout, and joins with that many fewer places. When such a call ends, it leaves and joins again to regain the place.

## Cost

`run` may return while a call that has timed out is still running. It takes the new client, and no new format.

## Test

`clients/test` runs "a call that has timed out does not keep its worker from joining again", in both languages. See also [its script](../../testing/repro/gateways/hung-call-blocks-the-rejoin).
