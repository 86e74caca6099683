# hung-follower-is-never-replaced

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop** of repair; A2, O1.
- **Trigger:** one disk of four hangs while its logs are quiet. A group is then created, and traffic begins.
- **Effect:** after 150 s of traffic, two logs still run on two replicas, beside a free node. Health is degraded. 2 runs of 2.
- **Control:** no group is created. The replicas have moved within 46 s.
- **Cause:** the node cannot save the catalog, so it holds every entry (`CatalogGate.java:64`). Its tail then has no late sync, so each heartbeat counts as progress (`OwnProgress.java:54`), and it never reports a stall.
- **Fix:** as for the first find; or count a held entry as a stall.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/hung-follower-is-never-replaced.py).
