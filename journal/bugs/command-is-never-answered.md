# command-is-never-answered

- Status: not a bug
- Class: Stops
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

In two seeds of 4,000, an operator's command had no answer long after every fault had ended.

The judge ended those runs there, before its last checks.

## Cause

Seed 91002867 passes since followers that [wait for the controller](restart-without-a-controller.md) say so.

Seed 91001577 of 212b07b6 is two open bugs, one behind the other. Node 2 was destroyed, and the others restarted, which [stopped the controller](restart-beside-an-outage.md).
Node 4 said that it waited for node 6, which was [bound until the controller answered](bound-without-a-controller.md). So the simulator's operator vouched only for the controller's nodes.
Once the bond was released, node 4 began its second round of questions, and waited for node 2. The operator never looked again, so two logs stayed stopped.

## Fix

The product is unchanged, and those two bugs stay open. If a bond held back a stopped log, the simulator's operator now looks once more, by the same rules.
A real operator must also check health again after a vouch.

## Test

The seed passes on 212b07b6 with the second look. No script shows the one wait behind the other: in each of four that were tried, the restarted replica was not waiting once the operator had finished. Each of the two bugs has its own marked tests.
