# drain-is-forgotten

- Status: fixed
- Class: Wrong answers
- Found by: a tester, on real processes

## How it showed

Two nodes of five were drained, stopped for 40 s, and booted once more. Nobody had called the drains off, yet within 20 s both held replicas again. Scrapping the two "drained" machines then stopped two logs for good.

## Cause

A node that has been down for `replace-after-millis` and holds nothing is removed from the directory, and its drain went with it. When it returned, it passed for a new node.

## Fix

The directory keeps a drained node's admission when it removes the node. If that disk returns, it is listed as drained (`ClusterMetadata.isRetired`). A new disk with the same ID is a new node.

## Cost

The directory keeps about ten bytes for each node ID that was ever retired. No format changes.

## Test

`RetiredNodeTest`.
