# switch-strands-an-archive

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A topic was switched while its archive was further behind than the retention. The copier then ended with `there is no topic`, and after the runbook's way back, 1,000 of 1,000 messages were nowhere.

## Cause

A copier found its topic by name, which a fence changes. A switch ignored archives' groups.

## Fix

A copier finds the topic by the ID in its archive. Before the fence, a switch waits until each archive has what the source then has.

## Cost

An archive that is stopped and behind holds up a planned switch, until it is run or ended. The pause in writes is no longer.

## Test

`ArchiveFaultsIT.aSwitchWaitsForAnArchiveAndKeepsGroupsThatAreNamedLikeOne` and `aCopierFinishesTheArchiveOfAFencedTopic`
