# restart-beside-an-outage

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A restart while another replica is down stops the log until that one returns, or an operator vouches. A hasty rolling restart chains such waits.

## Cause

Replica A restarts while C is down, and B runs on. A's disk may be an old copy, which has forgotten what only C saw, so A waits for C (`Inquiry.missing`). The log stops although two intact disks are running.

## Fix

**Tried, and undone.** The pledge below was built, with three Spin models (82d753ab, 2fb04ffd, c57f4d2b). Such a restart then cost under 3 s on real processes.
But testers made it lose acknowledged messages in [three ways](replaced-holder.md), and once those were mended, in [five more](pledge-leftovers.md). A loss is worse than this stop.

Nearly all of those needed the controller's own log to reopen on a pledge, where nobody can record an epoch. Left to try: the same commits with no pledges in that log, and so with no lease.
That would mend most restarts in a large cluster, and none in a cluster of three. Even with pledges everywhere, 121 seeds of 1,000 still stopped, for a restart that came before any pledge.

These were the two designs.

| | A ticket (in the refused work, d4f5477) | A pledge |
| --- | --- | --- |
| The rule | A replica that stops cleanly gets a one-use ticket from one peer, which keeps it in memory for 30 s | Once C has been silent for 300 ms, A promises B to exchange no Raft message with C until B releases it. B keeps that in memory, and it stands in for C's testimony |
| Mends | A clean restart that takes under 30 s: one of the four cases of `RestartBesideAnOutageTest` | Any restart, even from an old copy, 2 s or more after C went out; and C's return while B is down |
| Rests on | A lease, and so on clocks. Its review found three ways to reuse a ticket, each of which lost messages | No clock. The controller annuls a pledge whose holder is silent |
| Costs | A vouch, or a holder on a new disk, waits up to 34 s | 20 small messages a second in an outage. The controller's own log cannot be annulled, so it stalls if a cut moves from C to B |

The claim that a crash just after the first failure cannot be mended holds. With B cut off, A and C may or may not have saved a message before both lose power, and an old copy of A's disk looks the same in both cases. Epochs do not help, since A did not restart in between.

## Cost

None yet.

## Test

`RestartBesideAnOutageTest`, `MajorityAliveTest`, `OverlappingOutagesTest`; `check/run restarts`.
