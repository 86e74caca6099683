# rejoin-pauses-the-lane

- Status: open
- Class: Delays
- Found by: a tester who attacked the fix of [slices-never-rejoin](slices-never-rejoin.md)

## How it showed

After one message has failed briefly, every key of its lane waits for the lane's slowest call.

One merchant's calls took 8 s, and another's orders then waited 8 s.

## Cause

`Feed.rejoin` stops every slice of the lane, and since that fix doubles its wait up to 20 s. It was 20 ms.

## Fix

None yet. That fix is kept, since its bug was a stop. Left to try: stop only the slices that are joining, and wait long only near `MAX_ISOLATED_SLICES`.

## Cost

None yet.

## Test

`RejoinPauseIT`.
