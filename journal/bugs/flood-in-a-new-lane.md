# flood-in-a-new-lane

- Status: fixed
- Class: Delays
- Found by: running `RepeatedSalesTest` with `-Dbraid.seed=2`

## How it showed

One key's lane was split, and a second key at once flooded the lane-mates' child. Eleven of their messages waited 89 to 155 ms for delivery, so that second's p99 was 93 ms. Acknowledgements were prompt.

## Cause

`Meter` looks for no sudden flood in a lane's first 150 ms, since a new lane begins with a burst of the sends that waited for it. So the second key was not held back, and its lane split only after 156 ms.
The lane-mates' next child then waited for the backlog that the key had left in its parent.

## Fix

An append now says how long it waited in its producer and its relay. In a new lane, `FloodDetector` is fed those that waited 10 ms or less, which cannot be a birth's burst.
It is also told the workers' cost as the lane opens, and not at the next step. Without that, and with redirected sends left out, one seed of ten still gave 52 ms. With both, the ten give 15 to 37.

Feeding it every send passed too, but one key's burst after a failover or a slow seal could then pass for a flood.

## Cost

A client that leaves out the optional times is still noticed late in a new lane.

## Test

`RepeatedSalesTest.aSaleIsNoticedInALaneThatHasOnlyJustOpened`.
