# namesake-is-waited-for-twice

- Status: open
- Class: Delays
- Found by: a tester (a model)
- Summary: A named row that waits for a namesake's expired rows waits again under a new leader, and so over 5 s

## How it showed

A named producer's row waits 3 s for a comparison with a namesake's expired rows. If its log changes leader meanwhile, it waits 3 s again.

- **Promises:** 5; named-producers.md: such a row "waits 3 s".
- **Trigger:** two services share a name, and the first one's rows have expired. The leader is killed 2.4 s after the second's first send.
- **Effect:** the send took 5.6 and 6.7 s, in two runs.
- **Control:** with no kill, it took 3.1 s.

## Cause

Found by reading. Only the leader's memory has the end of the wait (`Namesake.searchUntil`). Its successor skips the wait only once the name has stored a row.

## Fix

None was built.

## Test

[Its script](../../testing/repro/copies/namesake-is-waited-for-twice).
