# outage-passes-a-sound-backlog

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a short outage of a passing group's database, 159 of the children's 200 messages came before up to 1,146 sound ones of the parent, though nothing was stuck.

- **Promise:** G9.6 ("All else in a parent still comes first"), and `group pass` in the guarantees, which gives up promise 3 only "for the stuck sub-keys".
- **Trigger:** a lane with 3,000 unread messages splits while the handler throws on everything, for 30 s. The children get their first messages only after that, once the nodes report no stuck message.
- **Effect:** they overtake messages of the parent that the handler had never been given.
- **Runs:** 2 of 2 on e6ee4ec8. It also shows on a5a6928b (1 of 1).
- **Control** (no outage): 0 of 200.

## Cause

By reading: the outage uses up the 32 isolated slices, so `Failures.isStuckAlone` is true of whole slices, and `ParentGate.passIfStuck` commits `Pass`. That is for good.
Each hold then ends as its own slice of the parent is finished, so the strict group reads as a relaxed one does.

## Fix

None has been tried yet. Pass no lane while its worker fails on everything. Or end no hold, and read no further in a child, while a passed parent has unfinished slices that are not stuck.

## Test

[Its script](../../testing/repro/groups/outage-passes-a-sound-backlog.sh).
