# switch-stops-an-honest-replay

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

After a planned switch, a named producer that kept both rules cannot replay rows that expired at the old site, even with `replaying`. Each start fails on the same row, so the outbox's new rows are never stored.

No fault is needed. East's lane has been split, and an outbox stores rows 0 to 99. A group is stuck on one order, which holds one lane's retention, and the other lane's 40 rows expire. The topic is mirrored, and switched to West, which has one lane. The outbox replays rows 0 to 119 with `replaying`.
Row 1 fails: `unknown: number 1 has been passed, but retention has dropped the proof`. So does the next replay. By reading, that lasts until row 0 expires at West, which the stuck group prevents, or until someone takes the rows out of the outbox by hand.

That breaks the manual's [cure for rows that retention has dropped](../../docs/named-producers.md#unproved-rows), which names no such exception, and its promise that a named producer survives its own crash. It showed on ea15b959 in 2 runs of 2. In the control the outbox replays at East, and every row is confirmed.
**It is new in ca337381.** On fa7f3187 the same replay at West gets 60 `DUPLICATE`, 40 `PRESUMED_DUPLICATE` and 20 `STORED`. [fresh-skip-is-presumed-stored](fresh-skip-is-presumed-stored.md) gave it as a cost, but neither the manual nor the known issues had it. That bug took a producer that broke a rule, and this one takes none.

## Cause

`ReadBacks.beforeTheLanes` answered `UNLIKELY` for a name that a switch carried, if the row's lane has a lower number. That reasons that numbers rise in a lane, and that the oldest expire first.
A lane of copies mixes several of the source's lanes, which were trimmed apart. A lower number in it says nothing of a row from another of them. It would, if it were a row that the producer had written at this site, or one of the same position.

## Fix

Where a switch carried the name's marks, a lower number suggests a skip only if it has the row's position, or is later than its lane's last copy (`LowerNumbers`). The same goes for a trimmed lane of copies.

That is safe only under marks that are true. Inferred ones [may cover a row that never came](copy-of-a-copy-covers-a-gap.md), and a switch used to pass them on as vouched for. They now keep a flag (`Watermarks.ONCE_INFERRED`), and under them any lower number still counts. So [quick-restore-stops-a-replay](quick-restore-stops-a-replay.md) stays open.

## Cost

No layout changes: the flag is a value of a digest that nothing compares. A log's searches keep up to about 16,000 positions. The rest is by reading.

- With `replaying`, [more wrongly skipped rows are presumed](lone-skip-is-presumed-stored.md) after a switch.
- An honest replay may still fail as unknown if it first stores a row that the old site lacked, and then comes to a higher one that had expired there, in the same lane of the new site. That is the cost of a merge in [fresh-skip-is-presumed-stored](fresh-skip-is-presumed-stored.md).

## Test

`SkippedRowsTest.aCopyOfAnotherOrderDoesNotStopAReplayAfterASwitch`, and [its script](../../testing/repro/copies/switch-stops-an-honest-replay). `aRowUnderAnInferredMarkIsNotPresumed` and `aRowThatIsSkippedAfterASwitchIsNotPresumed` show what must still fail.
