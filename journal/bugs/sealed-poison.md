# sealed-poison

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A poison message just before a split is never dead-lettered, so the whole sale waits for an operator.

## Cause

An attempt counted only after another message had succeeded. In a sealed lane the other messages are soon all in the children, which wait for the poison message. Each waited for the other.

## Fix

The handler now [says which messages are poison](partial-outage-dead-letters.md), so counting needs no other message. A first fix, which guessed, was [undone](sealed-outage.md).

## Cost

As on that page. A group of one worker that rejects all that it is given [still waits](poison-of-a-lone-worker.md). [A failure that the handler does not call poison](undeclared-poison.md) still holds up a sealed lane's children, as it does with no limit on attempts: it may be an outage.

## Test

`SealedPoisonTest`.
