# delete-guard-trusts-a-deposed-leader

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

An old leader woke during a delete without `--force`, which dropped 100 unread messages.

## Cause

A snapshot believed any node that said that it led.

## Fix

A leader counts only if most of its log's voters report its term. The delete itself now [asks every log](../commands.md), which answers after a commit.

## Cost

A view shows no leader for a log unless it reaches most of its voters.

## Test

`ViewsTest.aLeaderThatNoMajorityFollowsIsNotBelieved`.
