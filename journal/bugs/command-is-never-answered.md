# command-is-never-answered

- Status: open
- Class: Stops
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

In two seeds of 4,000, an operator's command had no answer long after every fault had ended.

The judge ended those runs there, before its last checks.

## Cause

Seed 91002867 passes since followers that [wait for the controller](restart-without-a-controller.md) say so. Seed 91001577 is not traced.

## Test

`RareSeedsTest`, seeds 91001577 and 91002867.
