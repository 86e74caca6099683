# message-kills-its-worker

- Status: fixed
- Class: Stops
- Found by: the fix of [crashing-message-is-never-stuck](crashing-message-is-never-stuck.md), of which it is what is left

## How it showed

A message that kills a worker's whole process, each time it is started, stops its slice, is never reported, and cannot be skipped.

## Cause

Only a worker reports a failure. The leader counts nothing against a message whose worker dies.

## Fix

The leader notes what a lost worker had been sent. After two losses over the same messages it sends them in steps, and lists one that is alone at three more. That gets a slice of its own, and ever rarer attempts. Nothing new is stored or sent: see [the design](../deadly-messages.md).

## Cost

Finding a message takes five deaths, and a few more behind a large batch. A sound message may be listed until its next attempt. A slice that has lost two workers for another reason is slow for up to some 300 round trips.

A leader tells its followers only of a message that it has listed. So a change of leader during the search starts it again, as does a restart of all a log's replicas.

## Test

`SlowFailuresTest.aMessageThatKillsItsWorkersIsReported`, `DeadlyMessageTest`, and [its script](../../testing/repro/gateways/message-kills-its-worker).
