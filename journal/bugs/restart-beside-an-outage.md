# restart-beside-an-outage

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A restart while another replica is down stops the log until that one returns, or an operator vouches. A hasty rolling restart chains such waits.

## Cause

Replica A restarts while C is down, and B runs on. A's disk may be an old copy, which has forgotten what only C saw, so A waits for C (`Inquiry.missing`). The log stops although two intact disks are running.

## Fix

None yet. Two designs exist, and were compared by reading.

| | A ticket (in the refused work, d4f5477) | A pledge (a model and a prototype, not in the tree) |
| --- | --- | --- |
| The rule | A replica that stops cleanly gets a one-use ticket from one peer, which keeps it in memory for 30 s | Once C has been silent for 300 ms, A promises B to exchange no Raft message with C until B releases it. B keeps that in memory, and it stands in for C's testimony |
| Mends | A clean restart that takes under 30 s: one of the four cases of `RestartBesideAnOutageTest` | Any restart, even from an old copy, 2 s or more after C went out; and C's return while B is down |
| Rests on | A lease, and so on clocks. Its review found three ways to reuse a ticket, each of which lost messages | No clock. The controller annuls a pledge whose holder is silent |
| Costs | A vouch, or a holder on a new disk, waits up to 34 s | 20 small messages a second in an outage. The controller's own log cannot be annulled, so it stalls if a cut moves from C to B |

The pledge is the one to build: most restarts beside an outage are crashes, or outlast 30 s. Before it lands, its model needs vouches, changes of members and [epochs](readmitted-disk.md), which came after it:

- A replica that a pledge clears can have its new epoch saved only by B. So its second round must take the pledge too, and C must learn that epoch before it deals with A again. A release can carry it, but an annulment bypasses B: a superseded copy of A could then work with C while the new one works with B. The annulment needs to name the epoch.
- B must take no pledge and give no release to a superseded epoch (`EpochFile.admits`).
- A copy from before A's last start now counts as lost, and may use no pledge. `ROLLED_BACK` restores such a copy at its second restart, so that case needs a pledge to clear a lost disk. That looks safe while B is intact, and is not modelled.

The claim that a crash just after the first failure cannot be mended holds. With B cut off, A and C may or may not have saved a message before both lose power, and an old copy of A's disk looks the same in both cases. Epochs do not help, since A did not restart in between.

## Cost

None yet.

## Test

`RestartBesideAnOutageTest`, `MajorityAliveTest`, `OverlappingOutagesTest`; `check/run restarts`.
