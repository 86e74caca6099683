# vanished-producers

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Clients whose machine died keep their connection slots for two hours.

## Cause

A node frees a connection's slot only when its socket closes (AccessControl.unseat). Nothing asks a quiet client whether it is alive, and SO_KEEPALIVE is left at the kernel's default of two hours. Here 'max-connections' is 90, of which one principal may have 80, and each machine has 60 producers.

## Fix

None yet.

## Cost

None yet.

## Test

`VanishedProducersIT`.
