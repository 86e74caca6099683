# switch-outlasts-its-wait

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

On busy cores, `mirror switch --wait 12s` ran for 100 to 300 s, in `Tracker.settled`. No script of those runs was kept, so the cause is from reading.

## Cause

A switch searches both sites for the place of each group that is behind: at least one read for each range and each lane that is owed there. It looked at the time only after all of them.

## Fix

Before the fence, it looks before each read. Once `--wait` has passed, and the searches have had 5 s, it says so and changes nothing.

Behind the fence it still finishes its searches, since to give up would keep writes stopped. It does not repeat those that it made before.

## Cost

The searches are no quicker, so such a switch needs a longer `--wait`.

## Test

`TrackerIT.aSwitchThatIsOutOfTimeStopsSearchingAndChangesNothing`.
