# first-welcome-sets-the-clock

- Status: fixed
- Class: Delays
- Found by: `WrongClocksTest.aLeaderThatIsAnHourAhead`, once other changes had moved its timing

## How it showed

A node restarted with its clock an hour ahead, and was the first to welcome a new producer. Minutes later, a send whose answer was lost ended as "unknown", though it could have been saved.

## Cause

A node that has yet to hear from a peer welcomes with its own clock, and a producer kept the time of its first welcome for life, whatever other nodes said.

## Fix

A producer takes the median of the first three nodes that welcome it (`Stamps`). Until it has three, one wrong clock can still mislead it, as the guarantees say.

## Cost

None.

## Test

`StampsTest`, `WrongClocksTest.aLeaderThatIsAnHourAhead`.
