# buffer-overrun

- Status: open
- Class: Crashes and holes
- Found by: restoring a test that 873193e had eased

## How it showed

A worker with a buffer of 100,000 bytes held 121,425, in messages of 30,000. The overrun is one page at most, so about 1 MiB with the largest messages.

## Cause

`PageAdmission.fits` takes any page while the buffer is not yet full. Credit keeps each slice within its share only to the nearest message.

## Fix

None, and none was built. Refusing a page that would overrun is one line. But a refused page comes again only after a second, and smaller pages of other slices can take the room first, for ever.
Keeping the room for it would make those slices wait instead. Either is worse than a bounded overrun. A sound fix has the leader ask for room before it sends a page that is over the slice's credit, which changes the protocol.

## Cost

None yet.

## Test

`HandlerCallsTest.aBacklogStaysWithinTheBuffer`, marked. It fails on most seeds. The test beside it holds the overrun to what it is now.
