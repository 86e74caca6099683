# forgotten-parking

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A deposed leader takes a retired parent to have parked nothing (suspected).

## Cause

A parent is retired once its children's logs have committed its parked sub-keys. It then answers that it is finished, with none. A child's leader acted on that answer without a commit of its own, so a deposed one could deliver a parked sub-key's later messages, or tell a grandchild that none was parked.

## Fix

The answer says whether the parent is retired. If so, the child is not released until its own log has committed that, which a deposed leader cannot.

## Cost

One more commit before a new group reads a lane whose parent is retired. `PeerMessage.Finished` has one more field.

## Test

`RetiredParentTest` shows that a leader which cannot commit acted on the answer. It does not stage the whole race, which needs the parent to be retired within the second in which a deposed leader still believes that it leads.
