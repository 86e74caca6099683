# vouch-reaches-another-node

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

`node vouch 1` said "Vouched for node 1", and vouched for node 2, which had returned at its address. A false vouch can lose messages.

## Cause

The address came from a node's copy of the directory, which is stale just when a vouch is needed, and `Vouch` named no node.

## Fix

`Vouch` names its node and its cluster, and any other node refuses it. (The cluster was added after a tester had attacked the fix with a stranger of the same ID.) The operator can then give the address.

## Cost

`Vouch` has two new fields, and `Admin.vouch` also takes an ID.

## Test

`VouchAfterSwapIT` and `VouchForAStrangerIT`.
