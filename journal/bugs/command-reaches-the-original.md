# command-reaches-the-original

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

`topic delete --force`, with only the seeds of a restored copy, deleted the live original's topic.

## Cause

A `Call` dialled with no cluster ID. A restored node redirects to the original's addresses until its own are committed.

## Fix

A `Contact` keeps the cluster ID of its first welcome, and every later dial, redirect and tunnel names it.

## Cost

It needs the new client. A `Braid` that ran before a restore cannot reach the restored cluster, even with a new producer or `Admin`.

## Test

`CallTest`.
