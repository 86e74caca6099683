# split-denies-a-lane

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

With one node cut off, `lane split` says that an open lane does not exist.

It breaks N3. One node of three is cut off from its peers, and a topic of 16 lanes is created. `lane tree` lists them. Each is split by hand, with all three seeds.
The command says `there is no lane N` for 3 of 16 in one run, and 8 in another, on a5a6928b. In the control the node is killed, and none is denied.

## Cause

`LaneCommand.java:41` takes the cached directory of any one node for that of the controller. `lane merge` uses the same code.

## Fix

A lane that one node does not know is looked for in a confirmed snapshot. Without the controller, the error says that the copy may be old.

## Cost

A mistyped lane costs a round of reports.

## Test

`PartialViewsIT`, and the script of this name in `testing/repro`.
