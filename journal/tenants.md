# Tenants: one memory budget, fair queues and quotas

**Decision.** Whatever a request makes a node hold is charged to its principal in one budget, and a principal without room is neither read nor served.
The loop is shared by deficit round robin, charged the time that requests really take. Work that no queue can hold back, such as lanes and changes
of the metadata, has default quotas. Traffic has none.

## The problem

A principal with the smallest rights could stop nodes, or make another topic wait for 14 to 39 s. Reviewers wrote a failing test for each way. They fall into four classes.

| class | examples | mechanism |
| --- | --- | --- |
| input that nothing bounded | a 1 MB group name, 1 MB keys, a list of a million lanes, a cost of 2⁶³ ns | `Codec.bounded`, `RequestHead`, `Records.validate`, a cap on a reported cost |
| requests that are cheap to send and costly to answer | maps; appends to a lane that is gone; junk through a relay | `PrincipalQueues`, a relay's streams, a rate of lanes in maps |
| memory that no limit counted | one worker ID on 2,000 connections; 1 MB to 600 groups | `MemoryBudget`, `ReadGate`, `SharedLimit` |
| state that the cluster could not hold | four topics of 20,000 lanes; all 1,000 groups | `Quotas`, `Ownership` |

## Charging for work

- **A price list** was what we had: points for each kind of request. It was wrong wherever the cost depends on state. A map was "cheap", and an allowed append was free even when its refusal carried 2,000 lanes.
- **Measured time** needs no list, and covers refusals and requests that nobody has thought of. It costs one clock reading and one queue operation for each frame. We chose it. The points remain, to close connections that flood.
- **A token bucket of loop time** would have been simpler, but is not work-conserving: one principal's flash sale needs most of the loop.

The queues are in `net`, since the simulator computes for free and so has no time to measure. A call whose result comes from a peer or a disk is answered through the same queue (`PendingCall`).

## The budget

These options were weighed, and only the chosen ones were built.

- **Sharing.** Fixed shares waste the budget when there is one principal, which is the usual case. With a dynamic threshold, one alone gets two thirds, and twenty greedy ones still leave room for another.
- **Counting.** Bytes are charged on one thread and released on another. An atomic for each message would be contended, so each thread has a view that publishes every 32 KiB.
- **Reading.** Pausing a socket after its read is too late when 2,000 are ready at once, and pausing them all takes 2,000 system calls. `ReadGate` asks before each read, and reads one byte if the answer is no.
  A half-read frame that was admitted may always finish, or such frames could hold all the room for ever.
- **Deduplication state** is replicated, so a follower cannot refuse it. It has its own part of the budget, against which leaders admit appends.

`real-ledger`, scaled down to 3 brokers, 500 producers and a sale of 50,000 a second, ran five times each way, alternately, on one 8-core VM. Brokers' CPU seconds for a million messages:

| | runs | median |
| --- | --- | --- |
| before the budget and the quotas | 63.0, 58.7, 60.0, 59.0, 62.1 | 60.0 |
| after | 56.1, 59.8, 54.3, 61.6, 63.2 | 59.8 |

All were safe, and one of each was not timely. Both sides already had the fair queues and the decoder's limits.

## The fuzzer

`TenantFuzzIT` draws what a principal creates, how many connections it opens, how they behave, and a short sequence of requests with one extreme each. Each known attack is an input in the same form.
We ported it to the commit at which the reviewers found the attacks, and also removed single fixes from the present code.

| known attack | at that commit | with one fix removed |
| --- | --- | --- |
| long group names | payments wait over 5 s | out of heap |
| huge costs | a node halts, in 3 of 4 runs | not found; nor by the reviewers' own test |
| one worker on 2,000 connections | payments wait | not found; nor by the reviewers' own test |
| long keys; future stamps | saved | saved |
| 1 MB to many groups | out of heap | not found, by a version that did not yet start its connections at once; `FanOutIT` runs out of heap |
| maps; appends to a retired lane | payments wait | payments wait |
| junk through relays | payments wait | payments waited in 1 of 2 runs |
| many lanes | out of heap | out of heap |
| idle groups; every group slot | payments wait; no room for a group | the controller stops answering; no room for a group |

Random inputs alone, with every fix removed, failed in 3 of 8 seeds: on long group names, and on many lanes. With the fixes as they then were, 37 of 38 passed. The other wrote 1 MB messages to 5,976 lanes, made payments wait for 9 s, and is now a known attack. All 15 known attacks now pass, with a longest wait of 0.6 s, 89 MB charged and 103 MB of live heap.

Running it, and the same attacks beside a benchmark, found what no review had:

- **A split was cubic in the number of groups.** With 249 live groups, every loop stalled and elections followed: payments waited for 10 s. Now 0.8 s.
- **Idle lanes were not free.** Every open lane was metered every 10 ms and in every report, so 12,000 empty ones held another topic's p99 at 170 ms. We had guessed that floods would be the hard part. They hardly showed.
- **Fair is not cheap.** Refusals with whole maps kept the loop full for over a minute after their sender had gone.

## Beside a benchmark

`steady` ran with TLS for ten minutes at its full rate, on six 4-core VMs with the default heap, while `HostileTenant` tried each of the reviewers' attacks in turn, for 12 s each.

**It was safe, and not timely.** All 18.6 million sends were acknowledged, the slowest in 365 ms, and no node stopped or held an election. But the p99 was 50 ms or more in 91 of 600 seconds, and 213 ms in the worst. In the median second it was 33 ms.

| those 91 seconds | how many | p99, ms |
| --- | --- | --- |
| junk through relays, which the attacker sends at about ten times the reviewers' 16 MB/s | 41: all of its seconds | up to 213 |
| 1 MB to 249 groups, ten times a second | 12 | up to 179, in its first second |
| the other attacks, and creating their topics and groups; not the same ones in each round | 38 | up to 164 |

The load generator's VM had 12% of its CPU stolen, and we made no run without the attacker, so some of the last row is probably noise. We did not profile the first row. Our guess is the relays' I/O threads, which
have no fair queue: a flooding socket is read for up to 512 KiB of small frames in each turn, and relayed frames do not count towards its principal's pause. The VMs' slow network is the other candidate.

## What is not done

- Work that a leader does for a topic on its timers and commits (delivery, metering, retention) is not charged to a principal. Quotas bound it, and loosely: with the 5,976 lanes
  that the default then allowed, floods of splits by hand made payments wait for 2.7 s, and floods of reads outside a group for 1.6 s.
- The budget does not count a connection's own memory, nor a backlog's chunks while they are read. Both are limited by count.
- The I/O threads are not shared by the time that frames take, as the loop is.
- No run has had 20,000 producers share a principal.
- Principals share a log's disk and network with no default limit on bytes.

## A mistake

Throttling once added a third reason not to read a socket, and we folded all three into one `setAutoRead`. But a socket that had moved to the loop counted as halted, so an I/O thread
that resumed its paused sockets could stop that peer's for good. `NetworkTest.orderHoldsWhileConnectionsMoveToTheLoop` caught it, on a busy machine.
