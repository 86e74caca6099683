# restore-takes-an-earlier-id

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** folders that ran under ID A are restored and run under B. `cluster restore --id A` follows.
- **Effect:** it ends with 0. A worker from before the first restore is served again, and got 1,000 of 1,000 later messages. None was skipped. 2 runs of 2.
- **Control:** without `--id`, that worker gets none.
- **Cause:** `hasRunAs` knows only the last ID (`RestoredFolder.java:31`), and the founding's is let through (`DeclaredRestore.java:41`).
- **Fix to try:** always refuse the founding's ID, and keep earlier IDs in `node/cluster`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/restore-takes-an-earlier-id).
