# bystanders-on-a-busy-host

- Status: open
- Class: Delays
- Found by: `DearRequestsIT` and `IdleGroupIT`
- Summary: Short of CPU, one client's malformed requests held up another topic for 19 s, and a new group behind a long lineage for 0.8 s

## How it showed

Each ran once, unchanged, on 6153070b, and `DearRequestsIT` once more on two cores. The machine's load was 90 to 145 on 32 cores.

| test | cores | CPU that the host stole | result |
| --- | --- | --- | --- |
| `IdleGroupIT` | 4 | 48% | **All 3 failed.** The p99 was 86 to 107 ms beside a forgotten group, 137 beside a new one, and 336 if that had a worker. With no group it was 75 and 96 |
| `DearRequestsIT` | 4 | 39% | **1 of 5 failed.** Beside long lists in refused calls, a payment waited 19.5 s, and the median 8.5 s. One node was taken for down three times |
| `DearRequestsIT` | 2 | 21%, but 3% in that case | Passed |

Earlier, the same case of `DearRequestsIT` waited 9.5 s, and the group with a worker gave 756 ms.

On 3 cores of a machine with a load of about 70, `IdleGroupIT` has since run once more. The p99 was 8 to 10 ms with no group, beside a forgotten one, and beside a new one with no worker.
**With a worker it was 121 ms,** so that case is not the host's doing. It has not been traced.

## Cause

Not established. The host explains the two cases with no worker.

- A long list is refused before it is decoded, and its connection is closed. The attacker dials again, and the handshakes and decryption are charged to no principal. In the run that passed, those took about a sixth of the two cores, and the attacker's own threads a fifth.
- In simulation, a new group with a worker behind 200 sales added about 160 ms of real CPU to the three nodes' first second, and 35 to each later one. No event took over 16 ms. That does not explain 336 ms.

## Fix

None was built.

## Cost

None.

## Test

`IdleGroupIT`, and `DearRequestsIT.longListsInRefusedCalls…`. Both are outside CI.
