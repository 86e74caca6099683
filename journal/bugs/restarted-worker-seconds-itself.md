# restarted-worker-seconds-itself

- Status: fixed
- Class: Wrong answers
- Found by: following a lead, and later reproduced

## How it showed

A group's only worker rejected a sound payment, and was restarted. The payment was dead-lettered, as if two workers had rejected it.

## Cause

A rejection counted for as long as its worker was connected. A worker that is closing stays connected until its last call has ended, and for 1.5 s if its machine goes away in silence. Its successor has a new ID.

## Fix

A rejection counts only while its worker takes work. One that closes says that it takes none before it returns the slice. One that crashes keeps the slice for a lease, by when it no longer counts as connected.

Two bad workers that take work at the same time are still believed, as the guarantees say. That includes a replacement that is started before the old worker is asked to close.

## Cost

The rejection of a worker that has since paused or hung no longer counts, so true poison may wait for another's.

## Test

`RestartedWorkerTest`.
