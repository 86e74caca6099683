# restart-beside-an-outage

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A restart while another replica had long been down stopped the log until that one returned, or an operator vouched.

## Cause

Replica A restarts while C is down, and B runs on. A's disk may be an old copy, which has forgotten what only C saw, so A waited for C (`Inquiry.missing`).

## Fix

Once A and B have both probed C in vain, about a second into the outage, each gives the other a **pledge** (`Pledges`): no Raft message will pass between it and C until it is released. The pledge states its log, so it is a testimony that cannot go stale. The holder keeps it only in memory. When A or C restarts, it stands in for the other's testimony.

- A restart ends no pledge: the holder's testimony binds the pledger again. A vouch skips that testimony, so the pledger also has it on disk (`Bonds`).
- When C is back, or B is about to stop, A asks B for its release. If B is silent, the controller annuls the log's pledges.
- Only B records the [epoch](readmitted-disk.md) of a replica that a pledge clears. So the controller records it too, before the replica joins. That one commit also tells the replica of any annulment. A release carries the holder's epochs, and a superseded disk gets none.
- A release counts only from the process that held the pledge: see [replaced-holder](replaced-holder.md).
- A disk that is new, or at another address, or was admitted in another's place, still waits for both witnesses. A damaged one or an old copy may use its own pledge.

A ticket for clean restarts (d4f5477) was not taken: it rests on clocks, and mends no crash.

Three stops remain, each with a page: [a restart with no pledge](restart-before-a-pledge.md), [two restarts at once](two-restarts-beside-an-outage.md), and one that this fix brought, [in the controller's own log](controller-waits-for-a-holder.md).

## Cost

- Availability: that new stop. In other logs, writes wait for the controller after such a restart, and when B fails before C is back.
- If A joined on a pledge, and before C is back B loses data and an earlier copy of A's disk acts at A's address, that copy may not be noticed. Those are two lost disks, and so outside promise 1, but it used to be noticed. `pledge-epochs.pml` shows it.
- In an outage each survivor sends 20 small messages a second for each log, and replaces a small file once.
- Protocol: six messages between replicas, and two changes to the directory. Nodes of the old version cannot run beside the new. Clients are not affected.
- Format: a file `bonds` in a replica's folder, and a list at the end of the directory. Old folders open.

## Test

`RestartBesideAnOutageTest`, `OverlappingOutagesTest`, `MajorityAliveTest`; `models/pledge.pml`, `pledge-epochs.pml` and `pledge-members.pml`; `check/run restarts`.
