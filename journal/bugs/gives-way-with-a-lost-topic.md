# gives-way-with-a-lost-topic

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the fix of [released-pledge-returns](released-pledge-returns.md)

## How it showed

A topic was created, and within a second every node lost its power. Two of the controller's nodes then started on snapshots, and another topic was created.
When node 4 returned, that topic, to which nothing had been sent, delivered 76 messages of the lost one. With no new topic, the controller's leaders stopped in turn.

## Cause

Node 4 should be [refused](controller-forgets-a-change.md), but is judged by its saved directory, which was up to a second old. Its logs had adopted the topic at once, and the controller gave the same IDs out again.

## Fix

No replica holds a catalog that its node has not saved (`CatalogGate`). A leader adopts only what it has saved, and names that catalog's version and term beside its entries. A follower holds them until it has saved the same.
So the saved directory never hides a topic, and [the controller takes it back](../lost-changes.md).

## Cost

A log adopts a change of the catalog one save later.

## Test

`UnsavedChangeTest`; on real processes, `LostNewsIT`.
