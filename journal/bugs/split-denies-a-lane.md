# split-denies-a-lane

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

With one node cut off, `lane split` says that an open lane does not exist.

It breaks N3. One node of three is cut off from its peers, and a topic of 16 lanes is created. `lane tree` lists them. Each is split by hand, with all three seeds.
The command says `there is no lane N` for 3 of 16 in one run, and 8 in another, on a5a6928b. In the control the node is killed, and none is denied.

## Cause

`LaneCommand.java:41` takes the cached directory of any one node for that of the controller. `lane merge` uses the same code.

## Fix

None yet. Ask the controller before denying a lane, as `LiveLanes` does for a topic. If it does not answer, say that the copy may be old.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/split-denies-a-lane).
