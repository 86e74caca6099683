# Unproved rows

## The problem

A named producer replays a row under a number that its name has passed, and no lane has that row any more. It was stored and has expired, or it was skipped. Both leave the same records.

With `replaying`, the cluster used to guess, and confirmed the row unless a lower number nearby suggested a skip. Five bugs were wrong guesses, in both directions, and each fix added a rule. The last two, [lone-skip-is-presumed-stored](bugs/lone-skip-is-presumed-stored.md) and [copy-of-a-copy-covers-a-gap](bugs/copy-of-a-copy-covers-a-gap.md), confirmed rows that were never stored.

## Options

| option | verdict |
| --- | --- |
| Look for a lower number in every lane | Each honest replay would read the whole topic, and fail wherever one lane retains more than another |
| Keep each name's highest number in each lane | A name would take a mark for every lane, and a skip below a later row would still be presumed |
| Refuse, and stop the producer | Safe, but an outbox whose oldest row has expired never sends again |
| Acknowledge with a new status | Programs delete a row once its future or `flush` returns, and do not read the status. The released TypeScript client takes any status for a receipt |
| **Refuse, and let `replaying` go on** | Chosen |

## How it is said

- A node answers `Rejected` with the code `EXPIRED`, which no append was given before. Every earlier client fails at it, and it needs no new format, so it holds from the roll on.
- In gRPC, `replaying` has a new field number. So an earlier client's request to presume is not heard, and its stream ends at the row.
- `flush` throws from then on. If it threw once, a program that tries it again would delete the row.
- A gateway's sessions are still acknowledged as unproved, since the gateway reads their records back.
- The refusal no longer says that a row "seems to have been skipped". The watermarks suggested that for any row below the first that they knew, which an honest row is once its name has been forgotten and its lane's parents retired. The remedy for a skip would book that row twice.

It deleted `LowerNumbers`, the comparison `UNLIKELY`, and the search's budget of positions.
