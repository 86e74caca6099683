# revoked-progress

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A revoked principal still moves a group's progress, so its real workers skip messages.

Trigger: it held a slice when its `consume` rule was deleted, and it has any other rule left. It sends a status for a topic ID that does not exist, and then its progress.

## Cause

`CheckedPass.judge` allows `Progress`, `Return` and `Failed` once `joined` is set, whatever group the grant is in. `judgeStatus` sets `joined` for an unknown topic with no right at all. `Feeds.onProgress` checks only the worker's ID.

## Fix

None yet.

## Cost

None yet.

## Test

`RevokedProgressTest`.
