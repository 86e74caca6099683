# backlogs-stay-with-the-first-worker

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Delay.** N21 ("any number of workers share a group's work").
- **Trigger:** eight lanes each have one sub-key's backlog, and no arrivals. One of eight workers starts 2 s before the rest.
- **Effect:** in 45 s it handled 4,691 of 12,000, and the other seven handled none.
- **Runs:** 2 of 2. **Control** (50 sub-keys a lane): all, about 1,500 each.
- **Cause:** such a slice cannot be cut, and `Rebalancer.java:121,142` moves no slice for its backlog.
- **Fix:** when a slice that is far behind cannot be cut, and its worker has another such, move it whole to an idle worker.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/backlogs-stay-with-the-first-worker.sh).
