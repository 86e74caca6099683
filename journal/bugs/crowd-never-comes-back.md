# crowd-never-comes-back

- Status: fixed
- Class: Stops
- Found by: a model that tested fb4bf858 with crowds

## How it showed

All three nodes restarted under 16,000 quiet producers without TLS, in four processes. The producers had not come back three minutes later, and 198,000 sends had failed.

## Cause

Only dials by TLS were paced. A client's loop had thousands of plain ones under way, and took over a second to send each hello. The nodes evicted those silent sockets, and the clients dialled again.

## Fix

A loop has at most 32 dials of one node under way ([the options](../crowds.md)). The fix is in the Java client, so older clients still do this.

## Cost

While 32 dials of a node hang, for up to 3 s, that loop's next dial of it waits, as it did with TLS.
A starved client comes back slowly: on three shared cores, where the script asks for four, one run in three still failed sends.

## Test

`CrowdTest`, and [the script](../../testing/repro/stress/crowd-never-comes-back).
