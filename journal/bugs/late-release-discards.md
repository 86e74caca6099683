# late-release-discards

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Loss. **Promises:** G4.1, D12.
- **Trigger:** a proxy delays `group release --discard 3` until it has timed out. The operator then releases with no discard, which is answered. The handler is not fixed yet, so the sub-key is parked again. Then the first request arrives.
- **Effect:** it is executed after the later command. The group never gets 3 of the sub-key's 5 messages.
- **Runs:** 2 of 2. **Control:** the request never arrives, and the group gets all 5.
- **Cause:** `Operations.java:65` gives no ticket to any operation on a lane, "because a lane is sealed only once" (`protocol.md:116`). That is untrue of a release: a sub-key that is parked again keeps its ID (`Parking.java:148`).
- **Fix:** count a sub-key's parkings, and have a release name the one that it saw. A late `skip` or `dead-letter` needs a like check.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/late-release-discards).
