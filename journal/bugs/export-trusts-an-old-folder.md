# export-trusts-an-old-folder

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. N70, O17.
- Trigger: an export of one node's snapshot, and the folder of a node that stopped early.
- Effect: "Exported 2,000 messages. None is missing", status 0, of 3,000.
- Runs: 2 of 2. Control: that node's own folder, 3,000.
- Cause: `LogCopies.java:73-76` takes any two of three for proof, which a restarting node does not.
- Fix: status 3, unless all three are given or the operator vouches.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/export-trusts-an-old-folder).
