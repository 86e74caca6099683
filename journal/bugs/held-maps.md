# held-maps

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Bursts of map requests, within the allowance, stop two nodes of three.

Trigger: the calls come in bursts, over 24 connections, which read their replies.

## Cause

`Operations.perform` only queues a `FetchMap` in `LinearizableReads`, which costs its principal nothing. `LinearizableReads.onReply` then builds, encodes and sends every waiting map in one task of the loop, as a peer's message. So `PrincipalQueues` does not charge for them, and the test of `isWritable` in `CheckedPass.judgeCall` has passed before any reply exists.

## Fix

None yet.

## Cost

None yet.

## Test

`HeldMapsIT`.
