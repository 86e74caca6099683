# drain-never-yields

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** A Node loop does 2 ms of work for each row, sends it, and awaits `drain()` as told. Its rows do not leave the process. With the default options 31,999 of 32,000 failed on a healthy cluster, with "no gateway has answered". The script uses a deadline of 10 s: 5,998 of 6,000.
- *Promise:* typescript.md's advice for sends that are not awaited; `send` "sends at once".
- *Cause:* `producer.ts:108` lets the event loop run only once 32 MiB are held.
- *Right:* `drain` also yields when unsent rows have waited.
- *Kind:* a yield that depends on size, under a deadline that depends on time.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/drain-never-yields.sh).
