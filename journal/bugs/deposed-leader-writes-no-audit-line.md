# deposed-leader-writes-no-audit-line

- Status: fixed
- Class: Crashes and holes
- Found by: a reader of [what the documents admitted](../admitted.md) (a model)

## How it showed

In the simulator, a leader heard nothing more once it had a command. The next leader committed it, so a topic was deleted, or a lane split, and no node logged who had asked.

## Cause

The line was written only when the leader that had been asked saw the commit.

## Fix

Each leader keeps its `OpenCommands`, and logs `may have done` for each when it is deposed.

## Cost

Some such commands never take effect. A node that fails first still writes nothing.

## Test

`RightsTest.aCommandIsAuditedThoughItsLeaderIsDeposed`.
