# named-replay-stored-again

- Status: open
- Class: Wrong answers
- Found by: a model, which tried a limit that the manual admits

## How it showed

A named producer's replay is stored a second time after a forced promotion, a restore from an archive, 7 days of silence, or a change of principal. In the last case the copies have new IDs.

On real nodes, rows 1 to 100 were stored and copied, and rows 51 to 100 were sent again.

| after | messages | distinct IDs |
| --- | ---: | ---: |
| a forced promotion | 150 | 100 |
| a restore from an archive | 150 | 100 |
| a planned switch from a site without credentials to one with them | 150 | **150** |

A ledger that drops repeated IDs is safe in the first two cases. In the third it would apply 50 payments twice.

## Cause

Only a planned switch copies a name's numbers. A log forgets them after 7 days. A name's ID comes from its principal, so another principal's name is a new one.

## Fix

None was tried. Lanes are copied separately, so after a promotion or a restore a stored number does not show that the lower ones are stored. Each replayed row would need a search.

## Test

`NamedLimitsTest.aLateReplayStoresNothingTwice` shows the silence, with a memory of 20 s. The three cases in the table were run once, by hand.
