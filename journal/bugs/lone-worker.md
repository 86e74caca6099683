# lone-worker

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One worker reads a topic of 20,000 lanes very slowly. It used to stop after 483 of 40,000 messages, with no error.

## Cause

A worker built a status for each assignment, and until its handler's cost was known, for each report too. A status goes through every slice, so taking n slices cost n squared, and leases ran out before they were read.

On the nodes, a tick over 6,667 lanes lasted until the next was due, which left clients half a millisecond between ticks. Each tick also asked again for every recalled slice. So statuses were read too late for a lease, and more slices were recalled.

## Fix

Assignments that arrive together get one status. A long tick is followed by as long a rest, and a slice is asked for again once a second.

**Still open:** the worker now goes on steadily, but lanes that must be read from disk take their turns at a few hundred messages a second, on a leader that is mostly busy with its ticks. On a crowded machine, three runs had handled 40,000 after 29 s, 35,171 after 41 s and, with only the worker's part of the fix, 31,770 after 90 s.

In the second session, on three cores, six runs of seven took 77 s or more. In those that were watched, two thirds of the messages came within 8 s, and the rest at a steady 200 a second. A profile found no one cause: `Leader.tick` took 58 to 67% of the samples, spread over balancing and meters, and on the slow leader `BacklogThrottle.giveTurns` 17%. `ReadWindow` also counts a read of two messages as it does a full one. Left to try: a tick that skips idle lanes, and a window in bytes.

## Cost

A leader with thousands of lanes ticks less often.

## Test

`LoneWorkerIT`, which now often passes.
