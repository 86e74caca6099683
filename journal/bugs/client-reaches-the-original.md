# client-reaches-the-original

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Clients that started along with a restored copy read and wrote in the original.

## Cause

A `Call` dialled with no cluster ID. A restored node redirects to the original's addresses until its own are committed.

## Fix

A `Contact` keeps the cluster ID of its first welcome, and every later dial, redirect and tunnel names it.

## Cost

It needs the new client. A `Braid` that ran before a restore cannot reach the restored cluster, even with a new producer or `Admin`.

## Test

`CallTest`.
