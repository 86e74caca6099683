# first-map-waits

- Status: fixed
- Class: Delays
- Found by: running `LostRelaysTest` and `GateTest` on other seeds

## How it showed

A producer or worker that started just after any change to the directory, such as a seal, waited up to 100 ms for its map. A new worker's lane-mates then missed 50 ms.

## Cause

A map is served after a majority of the controller's replicas have applied all that they hold. Followers learned of a commit only with the next heartbeat.

## Fix

The controller's leader tells its followers of each commit at once.

## Cost

Two more small messages, and their answers, for each change to the directory.

## Test

`FirstMapTest`.
