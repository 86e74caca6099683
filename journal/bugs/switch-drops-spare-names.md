# switch-drops-spare-names

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A named producer's rows 0 to 99 were mirrored, and the standby was promoted by force. Its group handled them, and they expired. After a new mirror and a planned switch, the outbox replayed from row 50, and those rows were stored and handled again.

## Cause

A switch left out [spare names](copied-rows-stored-again.md), since the new site infers its own. But it infers them only from the records that it gets, and these had expired.
For the same reason, a name that a switch did carry was dropped after 7 days of silence, if none of its records had been copied.

## Fix

A switch carries spare names too. In format 5, every name that it carries becomes spare after its silence. A standby in format 4 takes no spare names (`StandbyLanes.keptIn`).

## Cost

A switch has more names to copy while writes are stopped, and each log of the new site gets them all, as far as it has room. That was not timed.
By reading, a standby that still runs a5a6928b takes the spare names and never drops them, and may refuse the switch if they are too many. Upgrade it first.

## Test

`SpareNamesTest.aSwitchCarriesSpareNames`, `SilentNamesTest`, and [its script](../../testing/repro/copies/switch-drops-spare-names).
