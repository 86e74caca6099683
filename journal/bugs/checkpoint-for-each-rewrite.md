# checkpoint-for-each-rewrite

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Deleting a small topic could write 320 GB (calculated).

## Cause

Every swap of segments saved the whole checkpoint, whose state may be far larger than what the rewrite copied.

## Fix

While a replica has more to rewrite, it saves its checkpoint at no more than 1 MiB a second, and so once for many rewrites. It saves at once when it has finished, or if its disk is full.

## Cost

A rewritten segment's old files stay until that save: up to 40 s longer, with 40 MB of state. A crash meanwhile repeats those rewrites.

## Test

`CompactionTest.rewritesShareTheirCheckpoints`.
