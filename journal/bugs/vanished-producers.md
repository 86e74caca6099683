# vanished-producers

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Clients whose machine died keep their connection slots for two hours.

## Cause

A node frees a connection's slot only when its socket closes (AccessControl.unseat). Nothing asks a quiet client whether it is alive, and SO_KEEPALIVE is left at the kernel's default of two hours. Here 'max-connections' is 90, of which one principal may have 80, and each machine has 60 producers.

## Fix

`KeepAlive` has the kernel probe an accepted socket after 20 s of silence, and break it at 45 s. On Linux it also breaks one whose reply has gone unacknowledged for 45 s, which no probe covers.

## Cost

A probe every 20 s on each idle connection, which wakes no thread. A client that is cut off for 45 s, or that reads nothing for 45 s while replies wait, must dial again; so must a peer.

## Test

`VanishedProducersIT`, on real processes; `KeepAliveTest`.
