# mirror-has-no-way-round-a-cut

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G5.4, H17.
- **Trigger:** clients cannot reach one of the standby's three nodes, though its peers can.
- **Effect:** after 70 s the standby has 0 or 1 of 1,000 messages. A producer and a worker go round the same cut. In one trial with only one of two copiers cut, lag rose to 17 s again and again.
- **Runs:** 2 of 2. **Control** (no cut): 1,000.
- **Cause:** the client's `BlockingAdmin.java:286-292` dials only the leader, for 2 s, so it never tunnels. `StandbyWriter.java:33` then keeps the lanes for 20 s.
- **Fix:** fall back to the seeds, and remember the way round.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/mirror-has-no-way-round-a-cut).
