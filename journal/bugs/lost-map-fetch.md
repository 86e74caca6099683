# lost-map-fetch

- Status: fixed
- Class: Stops
- Found by: a tester, attacking the fix of [gap-at-the-first-map](gap-at-the-first-map.md)

## How it showed

The heap was full for 3 s while a producer waited for its map. It never became ready, and nor did any later producer of that topic with the same deadline.

## Cause

The shared fetch runs outside every producer's `FailStop`. An error in one of its tasks lost its answer, and later producers joined its line.

## Fix

That of [client-thread-dies](client-thread-dies.md): an error in such a task stops the producers, and new ones get a new `MapFetcher`.

## Cost

None.

## Test

`LostMapFetchIT`. It is a race, with twelve trials.
