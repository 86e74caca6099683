# unserving-leaders-learner

- Status: fixed
- Class: Stops
- Found by: a tester's reading

## How it showed

A log was left on two replicas on one machine, and so could save nothing until it had a third. The disk of the first new node was full. Two more nodes joined, and two minutes later the log still saved nothing.

## Cause

Such a leader repairs its log, but does not serve, and so sent the controller no load. The controller took the log for leaderless, and in those it gives up on no new replica.

## Fix

A heartbeat lists the logs that its node leads, serving or not.

## Cost

Protocol: one more list in a heartbeat.

## Test

`SharedMachineTest.itIsRepairedThoughItsFirstNewHomeIsFull`.
