# way-back-confirms-unstored-rows

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

After a planned switch and the way back, a named producer that kept both rules cannot store the rows that the fence cut off. Its error tells it to set `replaying`, and those rows are then confirmed, though neither site has them.

It breaks N48 (under the two rules, `PRESUMED_DUPLICATE` means stored), N4, H16 and J20, with no fault. East's lane has been split, and West's has not, or not alike. The producer runs through the switch, as the runbook allows, so the fence leaves gaps among its last rows. The topic takes the documented way back, as in a drill, before that outbox is started again. It then replays from its oldest unconfirmed row.
The replay fails with `the cluster cannot prove that this message is stored ... If its number is right, send it with the option 'replaying'`. With that option the rows are `PRESUMED_DUPLICATE`, so the outbox deletes them. A Java client of a5a6928b always behaves as if the option were set, so by reading it loses them with no error at all.

It showed on fa7f3187, where one run confirmed 10 rows that the topic lacked.

## Cause

It is new in fa7f3187. `SpareNames.infer` takes a copied row to show that all of its name's lower numbers in the copy's range are stored. That holds only if a producer wrote the row into that source lane.
West's lane got its rows from a mirror, interleaved from several of East's lanes, each of which had stopped at another number. The mirror back marks the whole of West's lane with the highest, and so covers the gaps. [copied-rows-stored-again](copied-rows-stored-again.md) admits a false mark only for a mirror that stops midway. This one has copied everything.

The switch then carries over West's true marks, but a merge takes the maximum, so the false ones stay. `Watermarks.merge` also drops the flag `INFERRED`, so `ReadBacks.beforeTheLanes` takes the marks as vouched for, and answers `UNKNOWN`, although the lane is whole and holds lower numbers.

## Fix

The marks that a switch carries now replace those that the standby inferred, in its own logs and in any that gets one of its lanes later (`Watermarks.overrules`). The source's are whole, since they [include its spare names](switch-drops-spare-names.md).
With no switch, [the false marks stay](copy-of-a-copy-covers-a-gap.md).

## Cost

By reading: if a switch is cut short while it copies names, and the standby is promoted by force instead, a log may be left with only a part of a name's marks. A replay could then be stored twice. Run the switch again to finish it.

## Test

`SpareNamesTest.aSwitchOverrulesWhatWasInferredFromACopyOfACopy`, and [its script](../../testing/repro/copies/way-back-confirms-unstored-rows), with `Relayer.java`.
