# named-replay-stored-again

- Status: fixed
- Class: Wrong answers
- Found by: a model, which tried a limit that the manual admits

## How it showed

A named producer's replay is stored a second time after a change of principal, under new IDs; or once a log has dropped its silent or copied name for lack of room.

On real nodes, rows 1 to 100 were stored at a site without credentials. After a planned switch to one with them, rows 51 to 100 were sent again. The topic had 150 messages and 150 IDs, so even a ledger that drops repeated IDs would apply 50 payments twice.

A forced promotion, a restore or a silence was once enough. That is [fixed](copied-rows-stored-again.md), for what is stored or copied in format 5.

## Cause

A name's ID comes from its principal, so another principal's name is a new one. And a log's room for spare names has a bound.

## Fix

A log refuses a new name that replays another principal's rows, and an `alias` in the rules lets a producer keep its name. A log keeps a filter of the names that it has dropped, and reads its lanes for one that comes back. [Their page](../second-copies.md) has the options.

What neither caught became [renamed-replay-stored-again](renamed-replay-stored-again.md) and [expired-replay-stored-again](expired-replay-stored-again.md). The check brought [departed-namesake-stops-a-producer](departed-namesake-stops-a-producer.md).

## Cost

A new name costs one ID to compute for each other principal that has names in its log. A relayed named append carries its name. A log that has dropped a name has 256 KiB more in its heap and checkpoints.

## Test

`NamesakesTest`, `SpareNamesTest.aNameThatWasDroppedForRoomStoresNothingTwice`, `NamedProducerIT`, and [its script](../../testing/repro/copies/named-replay-stored-again).
