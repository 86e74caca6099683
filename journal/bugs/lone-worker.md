# lone-worker

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One worker reads a topic of 20,000 lanes very slowly. It used to stop after 483 of 40,000 messages, with no error.

## Cause

A worker built a status for each assignment, and until its handler's cost was known, for each report too. A status goes through every slice, so taking n slices cost n squared, and leases ran out before they were read.

On the nodes, a tick over 6,667 lanes lasted until the next was due, which left clients half a millisecond between ticks. Each tick also asked again for every recalled slice. So statuses were read too late for a lease, and more slices were recalled.

With those mended, lanes on disk still came at 200 messages a second. `ReadWindow` counted a read of two messages as it does a full one, and allows one at a time while long ticks slow the commits.

## Fix

Assignments that arrive together get one status. A long tick is followed by as long a rest, and a slice is asked for again once a second.

A read from a run of under 16 KiB counts for its part of a turn, down to a 32nd (`BacklogThrottle`). A tick estimates each feed's work once, and not at each comparison of its sort.
On three cores of a crowded machine, the 40,000 messages then took 13 s and 31 s. Before, six runs of seven took 77 s or more.

## Cost

A leader with thousands of lanes ticks less often. A log may have up to 192 short reads under way, where it had 6.

## Test

`LoneWorkerIT`, `ManyBacklogsTest.lanesWithAMessageOrTwoShareTheirTurns`. The first [failed again](lone-worker-crawls-again.md).
