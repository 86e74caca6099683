# Clients go around a node that they cannot use

**Decision.** A node that leaves a client unanswered for 1 s, or denies it, is reached through another node: producers relay, and workers tunnel.
A new route is dialled before the old one is dropped, and nothing is resent until its connection is known to have delivered it.
No client stops on one node's word, and one that has lost every node asks its seeds again.

**Problem.** Clients took "connected" for "useful", and one node for the cluster. When only clients could not reach a leader, writes and deliveries waited
for the whole cut. A producer never replaced a relay that could not reach the leader. One node with old rules ended every worker. A client whose nodes had
all been replaced dialled the old addresses for ever. And resending after 2 s of silence kept a link full for good once a burst had queued 2 s on it.

## Options for a leader that clients cannot reach

- **The leader hands over when clients complain.** No extra hop. But it fails when only some clients are cut off, each reaching a different replica, and it lets one
  principal move everybody's leader. Not built.
- **One mechanism for both kinds of client.** Tunnels for producers would turn one silent node into 20,000 new connections and handshakes on the others. Relays
  for workers would need sessions, backpressure and closes multiplexed on one connection. Not built.
- **Relays for producers, tunnels for workers.** Relays exist, and need no new connection. Workers are few, and a tunnel is one TCP connection on each side, so the leader sees an ordinary
  session and the group protocol is unchanged. The first node checks the worker's rights, as a relay does.

When no relay gets through, the producer first dials the leader itself. A silent leader is usually dead, and then that dial costs nothing; dialling its followers
at that moment would put every producer's handshake in the way of the election. Followers come second, because a leader that no follower reaches steps down.

## Numbers

The longest waits in `GrayFailuresTest`, in simulated milliseconds, with nine nodes and a fault of 15 s on the leader. One seed.

| Fault | Write, direct | Write, 2 connections | Delivery |
| --- | --- | --- | --- |
| stopped for 40 ms of every 100 | 43 | 43 | 43 |
| no client reaches it | 1,199 | 991 | 1,788 |
| cut off from half of the nodes | 1,089 | 1,100 | 1,100 |
| restarted 25 hours ahead | 177 | 1,013 | 1,013 |
| only its followers and clients reach it | | 1,011 | 1,011 |
| only its followers reach it | 1,296 | 2,477 | 2,811 |
| its rules name no client | 249 | 5 | 249 |

## What went wrong on the way

- A tunnel passed on the far node's refusal of the *near node*, and the worker counted it against the near one. Trying each node in turn, it soon had a majority, and stopped.
- With one connection there was no other relay, so each hedge began the round afresh, and the producer never noticed that nothing got through. The clock for
  replacing a relay, and for asking who leads, now runs from the last answer and not from the last resend.

## Not covered

`Admin` does not detour. A message that takes over 3 s to cross the link by itself is taken for a dead connection.
