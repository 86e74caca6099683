# buffer-overrun

- Status: fixed
- Class: Crashes and holes
- Found by: restoring a test that 873193e had eased

## How it showed

A worker with a buffer of 100,000 bytes held 121,425, in messages of 30,000. The overrun is one page at most, so about 1 MiB with the largest messages.

## Cause

`PageAdmission.fits` took any page while the buffer was not yet full. Credit keeps each slice within its share only to the nearest message.

## Fix

A page that would overrun is dropped. Its slice waits in a `RoomQueue`, and room is kept for the first that holds nothing, so that smaller pages cannot take it for ever.
If failing messages are in its way, their slices are returned. Once there is room the worker asks for the page, which the leader sends at its next tick, and not after a second or more.

Decoding also grew a full buffer. A quarter of the buffer, up to 480 KiB, is now left for that, and a worker that is short of it reads no further until a call has ended.
With no call under way it reads one message regardless, since the room may be held by messages that fail for ever. Only then, and for a page that is larger than the buffer, can it hold more.

Neither is new to the promise, which at c79de7e was `bufferBytes` by encoded size, and one page more. A larger page is taken only when nothing else is held, so it is that one page. Decoding takes in no page, and a slice stops at 128 failing sub-keys and 4,096 messages behind them.
We measured it with a handler that failed on everything, and messages of 8 to 30,000 bytes. A buffer of 100 KiB held 117 at most, and one of 1,000 KiB held 1,121, objects included. A page is 224 KiB. We have no proof of that margin for every number of slices; 48 lanes held less than 8 did.

## Cost

Pages get up to 480 KiB less of the buffer. In a buffer that holds only one or two of its messages, each waits for the last and then for a tick or two, and other keys wait while room is kept.
`Progress.received` may be -1. An older node ignores that, and resends after its timeout.

## Test

`HandlerCallsTest`: `aBacklogStaysWithinTheBuffer`, `largeAndSmallMessagesShareTheBuffer` and `aLargeMessageGetsPastSmallFailingOnes`.
