# revoked-progress

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A revoked principal still moves a group's progress, so its real workers skip messages.

Trigger: it held a slice when its `consume` rule was deleted, and it has any other rule left. It sends a status for a topic ID that does not exist, and then its progress.

## Cause

`RuleAuthorizer.judge` allows `Progress`, `Return` and `Failed` once `joined` is set, whatever group the grant is in. `judgeStatus` sets `joined` for an unknown topic with no right at all. `DeliveryManager.onProgress` checks only the worker's ID.

## Fix

A connection speaks for one worker in one group: its first status names them, and one that names another closes it. `DeliveryManager` takes progress, returns and failures only for that group's slices, so the right that was checked is the right that is used, also through a tunnel. `RuleAuthorizer` allows them only once it has found that right under the present rules, which it cannot for a topic that its node has yet to hear of.

## Cost

Protocol: a second status for another topic or group is malformed. No client of ours sent one. Each report of progress compares the group's name.

## Test

`RevokedProgressTest`, with a status for no topic, and with a second connection in another group, direct and tunnelled.
