# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e
- Summary: On 300 noisy brokers with TLS, other keys' p99 was three times the 50 ms promised. Writes waited 13.5 s after a cold start, and 18 s in several sales with a lost zone
- Fix: tried

## How it showed

On 300 brokers, 5e4459dc fell behind in its first second, and other keys' p99 reached a minute. 87d2dddb carried the load, but other keys' p99 was 102 ms, lane-mates waited 1.6 s at the split, and a write waited 9.8 s in the cold start.

f3377538, with TLS, was safe but slower. Its cold start took a minute to clear, 318 sends failed, and other keys' typical p99 was 338 ms. In the hard cases it fell 7 million sends behind, and 3 failed.

With dials in turns, no send failed, and the typical p99 was 99 ms. A write still waited 18 s in the cold start, and 44 s in the hard cases.

## Cause

See [the collapse](../collapse.md), and [the later runs](../full-size-runs.md). With TLS, lateness set off dials, each of which is a handshake. The causes of [what is left](../full-size-runs.md#the-run-with-dials-in-turns) have not been traced.

The simulator did not show the 44 s. With 96 nodes and relayed producers, the controller's zone lost power:

| and then | longest write |
| --- | ---: |
| every answer to a client took 300 ms | 2.7 s |
| every sync took 120, 200 or 300 ms | 3.8, 6.5 and 7.5 s |

The two longest waits that were traced were mostly elections on the slow disks. Two leads remain. A producer's two questions a second go in turn to every late log, dead or only slow. And one that a new leader refuses before it is ready goes back to another replica, which may be the dead one; that cost 1.2 s.

## Fix

Budgets ended the collapse. With TLS, the dials that producers can do without now [take turns](../full-size-runs.md#the-run-with-dials-in-turns), and slow leaders no longer draw crowds.

On 90 brokers, relayed sends starved beside direct ones. [That is mended](../fair-senders.md), and the longest write there fell from 28.9 s to 7.9 in one run, and [13.0 in the next](../fair-senders.md#on-90-brokers-again). The full size then had [18 s, and 12.5 outside the sales](../full-size-runs.md#the-run-with-fair-relays).

Stories of slow sends on 90 brokers found [seven ways in which a starved machine stopped a path](../starved-machines.md), and each is mended. Two runs then had 4.9 and 9.1 s outside the sales. The second is not traced.

With the later changes to pacing, two more runs had [5.2 and 6.4 s](../starved-machines.md#on-the-merged-code), and 7.2 and 9.9 s in the sales. Most of the recorded waits were for a survivor that won a second log and filled its loop, and then for the hand-over or seal that relieved it.
Those outside the sales that passed 5 s were all on a load machine with over half of its time stolen. None of that is mended, and the full size has not been run since.

## Cost

With TLS, a frozen relay is replaced after 3 s, and not 1. Sends go by other relays meanwhile.

## Test

Cannot be tested: it takes 300 brokers, 20,000 producers and 1.5 million messages a second, on some 400 machines. `workloads/tallyway.yaml` is that run, and [the manual](../../docs/performance.md#on-300-brokers) has its figures.
A smaller test would have to model a cause. Those on 90 brokers are traced in part, and none has been reproduced on one machine. The simulator has no TLS handshakes, and did not show the waits on 96 nodes. On one machine the run would fail for want of CPU, with or without this bug.
