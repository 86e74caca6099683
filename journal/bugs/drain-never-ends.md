# drain-never-ends

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The runbook for a full node (add one, drain it) deadlocks. `StalledRepairTest` fails the same way on half its seeds.

## Cause

The controller has begun to move another, healthy replica of the same log. The leader promoted its replacement only if every voter that stays kept up, and the full one never does. The controller moves one replica of a log at a time, so the drain could not start either.

## Fix

That condition is gone. A promotion needs the learner and any one other follower to be in sync (`Membership.canSpareAVoter`). The learner has all that the outgoing voter has, so the log has as many current copies afterwards as before.

## Cost

A move now goes ahead while a third voter is down, so that voter is then replaced by a fresh copy, and not by the one that was moved.

## Test

`DrainAfterAddTest`, `StalledRepairTest`.
