# archive-deadlocks-at-a-quota

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

A copier was down until its topic's owner reached `stored-bytes`. That quota then refused its receipts, so nothing was archived or trimmed, and the topic took no writes.

## Cause

Receipts are ordinary messages, and their topic counts as its owner's.

## Fix

While a principal is at its quota, each node still takes 1 MiB for that principal's topics of receipts.

## Cost

A principal can pass its quota by that much for each node, and again when a node restarts.

## Test

`StalledCopierIT`. [Its script](../../testing/repro/reports/archive-deadlocks-at-a-quota.sh) showed it on real processes.
