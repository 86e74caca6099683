# batches-into-the-reserve

- Status: fixed
- Class: Stops
- Found by: seed 3794, once the simulator's reserve had been restored to 2 MiB

## How it showed

A follower that was almost full, and behind in three logs, was left with 7% of its reserve. That may be too little to free any space.

## Cause

Each of its leaders sent it a megabyte of entries at once, however little room it had reported.

## Fix

One append brings a follower at most an eighth of its free space, or one entry.

## Cost

None with the default reserve.

## Test

`NearlyFullFollowerTest`.
