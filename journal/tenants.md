# Tenants: limits at the decoder, and a fair share of the loop

**Decision.** A request's strings and lists are bounded as it is decoded. Each principal's frames wait in a queue of their own, served by deficit round robin
and charged the time that they really take. Replies are counted from the moment that they are queued, and the controller refuses lanes and groups that the nodes could not hold.

## The problem

A principal with the smallest rights could stop nodes, or make another topic wait for 14 to 39 s. Reviewers wrote a failing test for each way. They fall into four classes.

| class | examples | mechanism |
| --- | --- | --- |
| input that nothing bounded | a 1 MB group name, 1 MB keys, a list of a million lanes, a cost of 2⁶³ ns | `Codec.bounded`, `Records.validate`, a cap on a reported cost |
| requests that are cheap to send and costly to answer | maps; appends to a lane that is gone | `PrincipalQueues` |
| replies on the heap that no limit counted | one worker ID on 2,000 connections; 1 MB to 600 groups | `IoThread.hasRoom`, which `isWritable` now includes |
| state that the cluster could not hold | four topics of 20,000 lanes | `Decisions` refuses it |

## Charging for work

- **A price list** was what we had: points for each kind of request. It was wrong wherever the cost depends on state. A map was "cheap", and an allowed append was free even when its refusal carried 2,000 lanes.
- **Measured time** needs no list, and covers refusals and requests that nobody has thought of. It costs one clock reading and one queue operation for each frame. We chose it. The points remain, to close connections that flood.
- **A token bucket of loop time** would have been simpler, but is not work-conserving: one principal's flash sale needs most of the loop.

The queues are in `net`, since the simulator computes for free and so has no time to measure.

## What is not done

- Past 32 MiB of waiting frames, from thousands of connections at once, the loop stops sorting frames, and all principals wait in one line again.
- A relayed append reaches the leader on a node's connection, and is not charged to its principal.
- The lane and group limits are the cluster's, not each principal's. One owner can use them up.
- An idle group still costs a visit to each of its lanes in each tick.
- Rights are still checked after a request is decoded, though decoding is now bounded.

## A mistake

Throttling added a third reason not to read a socket, and we folded all three into one `setAutoRead`. But a socket that had moved to the loop counted as halted, so an I/O thread
that resumed its paused sockets could stop that peer's for good. `NetworkTest.orderHoldsWhileConnectionsMoveToTheLoop` caught it, on a busy machine.
