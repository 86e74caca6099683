# outage-passes-a-sound-backlog

- Status: fixed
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

A child with a hold of several positions asks that parent every 100 ms whether all such slices are still stuck (`Finished.onlyStuck`). It sends only while the last answer says so, and is under 2 s old (`PassedParents`). A lane in between passes its parents' answer on.

Two simpler rules were weighed, and not built. To pass no lane while its worker fails on everything would stop a lone worker at a run of bad messages for good. To end no hold would still let the ranges that were finished before the outage overtake.

## Cost

It needs format 5. With more than 32 stuck messages in a parent, its descendants pause while that parent has no leader. They learn that the outage has ended up to 100 ms late, or 2 s if they are cut off from it.

## Test

`PassTest.afterAnOutageTheParentsBacklogComesFirst`, and [its script](../../testing/repro/groups/outage-passes-a-sound-backlog.sh).
