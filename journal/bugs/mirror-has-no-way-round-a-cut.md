# mirror-has-no-way-round-a-cut

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

Clients could not reach one of the standby's three nodes, though its peers could. After 70 s the standby had at most 1 of 1,000 messages.

## Cause

`BlockingAdmin.callLeader` dialled only the leader, so it never opened a tunnel.

## Fix

After a call to a leader has failed, other nodes carry the next ones, for a minute or until one fails.

## Cost

While the cut lasts, copying to that leader waits 2 s in each minute.

## Test

`StalledCopierIT`. [Its script](../../testing/repro/copies/mirror-has-no-way-round-a-cut) showed it on real processes.
