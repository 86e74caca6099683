# drain-never-yields

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** A Node loop does 2 ms of work for each row, sends it, and awaits `drain()` as told. Its rows do not leave the process. With the default options 31,999 of 32,000 failed on a healthy cluster, with "no gateway has answered". The script uses a deadline of 10 s: 5,998 of 6,000.
- *Promise:* typescript.md's advice for sends that are not awaited; `send` "sends at once".
- *Cause:* `producer.ts:108` lets the event loop run only once 32 MiB are held.
- *Kind:* a yield that depends on size, under a deadline that depends on time.

## Fix

`drain` lets the event loop turn if it has not done so for 5 ms.

## Cost

It takes the new client, and no new format.

## Test

`clients/test` runs "a loop that only awaits drain lets its sends leave". See also [its script](../../testing/repro/reports/drain-never-yields.sh).
