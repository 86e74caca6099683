# retry-loses-its-room

- Status: fixed
- Class: Stops
- Found by: a tester of round three, at c84bebf

## How it showed

An outage outlasted the deadline with the buffer full. Retries in their callbacks were refused for lack of room, and their sub-keys stayed paused: 30,531 of 200,000 events were never saved.

## Cause

The room of failed sends was one count of bytes. A retry's new ID could be a byte longer, and any thread's retry could take from the count.

## Fix

A resend is the same record, and each failed message holds its own room until its callback has returned ([retry-after-unknown](retry-after-unknown.md)).

## Cost

None.

## Test

`RetryInAFullBufferIT`.
