# false-lag

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A group that is owed thousands of messages shows a lag of 0.

Trigger 1: a sub-key is parked, and its dead-letter topic takes no writes (here, its quota). Trigger 2: a released sub-key has yet to be replayed.

## Cause

A lane's lag counted only its slices: neither a parked sub-key's messages that were not yet dead letters, nor released dead letters. A slice's part was all the offsets behind it times its share of the latest pages, which decays while it is stuck. And `GroupLag` went through the directory's lanes, which lack the children of a seal that the controller has not heard of.

## Fix

`Lag` counts stuck slices and parked sub-keys from the lane's index, and adds released dead letters. Slices that keep pace with each other are estimated ([slow-slice-lag](slow-slice-lag.md)). `GroupLag` adds the lanes that only their leaders know, and says "or more" if a seal's children are unknown or a log has yet to adopt the group.

## Cost

While anything is stuck or parked in a lane, its leader makes one read of the index every 100 ms. A count trails by that much for each stuck or parked sub-key, and a new leader counts again.

## Test

`FalseLagIT`, `StuckLagTest`.
