# held-maps

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Bursts of map requests, within the allowance, stop two nodes of three.

Trigger: the calls come in bursts, over 24 connections, which read their replies.

## Cause

`Operations.perform` only queues a `FetchMap` in `LinearizableReads`, which costs its principal nothing. `LinearizableReads.onReply` then builds, encodes and sends every waiting map in one task of the loop, as a peer's message. So `PrincipalQueues` does not charge for them, and the test of `isWritable` in `RuleAuthorizer.judgeCall` has passed before any reply exists.

## Fix

`Caller` makes a dear answer (a map, a view of the cluster, a report) in its principal's turn, by `Connection.runInTurn`, and only if the connection has room for it then. A page that was read for a call is dropped likewise. A fresh view had the same flaw, since the controller built one for each waiting call: it now only commits, and the view is built in the caller's turn.

## Cost

A map waits for one more turn of its principal's queue. A client that has megabytes of replies unread is told "unavailable", and asks again; that is new on a node without credentials.

## Test

`HeldMapsIT`, on real processes; `HeldAnswersTest`; `PrincipalQueuesTest`, for an event that adds another.
