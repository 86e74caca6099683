# retired-node-is-ready

- Status: fixed
- Class: Wrong answers
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

A retired node on an old disk said that it was ready, though it had been told to serve nothing.

## Cause

Its replicas had elected leaders just before the controller's dial came. It then dropped every message, so they kept those leaders for good, and readiness looked only at them.

## Fix

A node that has failed its `RetirementCheck` is not ready.

## Cost

None.

## Test

`RetiredControllerTest.theyAcknowledgeNothing`. It shows the bug only on a trace in which the dial falls just after the elections.
