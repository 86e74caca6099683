# failing-message-takes-the-buffer

- Status: fixed
- Class: Delays
- Found by: a tester of the clients

## How it showed

A worker with a buffer of 512 KiB had one failing message of 600 KB. Of 400 orders of other keys, in all lanes, 328 were over 1 s late. In simulation they waited up to 18 s, and as long beside one that only just fitted.

## Cause

Such a page is taken alone, and its slice can be evicted only after two attempts under its grant. The back-off between those is up to 5 s, in which no other page fitted. Once evicted, the slice was granted again at once.

## Fix

An isolated slice whose page would be taken alone backs off before it takes the page (`PageAdmission.wouldBackOffAlone`), and then makes both attempts at once. So it can be evicted as soon as its room is needed, and is tried no more often. The buffer's limit is as it was.

## Cost

The first attempt under a new grant comes up to 5 s later, and the leader may send the page three more times meanwhile. Only buffers of under 2 MiB take a page alone; the default is 32.
A message that cannot be isolated, because 32 of its lane are already, keeps the buffer as before: that is [an open bug](unisolated-message-takes-the-buffer.md).

## Test

`FullBufferTest.oneThatTakesTheWholeBufferDelaysNoOtherKey`, and `FailingOverTheBufferIT`.
