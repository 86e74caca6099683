# full-voter

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

It is never replaced, and adding nodes frees nothing.

## Cause

Only a replica that did not yet vote could report that it was stalled, and the controller replaced a voter only if its node was down or drained.

## Fix

A voter that has been offered entries for 30 s (or `replace-after-millis`, if longer) without room for them reports that it is stalled, and the controller replaces it, if a node that has not itself stalled lately can take it. So adding nodes relieves a full cluster. Balancing avoids such nodes too, and an optional move whose newcomer stalls with nowhere else to go is called off.

## Cost

Replicas now leave a full node by themselves, which takes copying. Placement still counts replicas and not bytes, so a node that stays full is tried again every five minutes.

## Test

`FullVoterTest`.
