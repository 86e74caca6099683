# Fencing: act on IDs, once

Each disk has an incarnation that the controller admits, and the restart inquiry makes a log's other replicas fence the old one first.
Each command has a ticket from the controller, which commits its outcome. A node serves a map only after a quorum read of the controller's replicas.
Every connection names its cluster, which a node learns only from its own seeds.

## Disks

A node was replaced under its old ID while it was cut off, and came back. Both disks voted as one replica: a log had two leaders, and lost 20 of 20 acknowledged messages (`SameIdTest`).
The only defence was that a peer's address did not change while the old one answered, and a second node's first message undid even that.

These options were compared on paper. Only the last was built.

| option | why not |
| --- | --- |
| A new disk is a new Raft member | Three machines have no room for a learner, and a wiped node would need a membership change in every log. |
| An incarnation for each process, as in Kafka | It would catch cloned disks too. But the controller's replicas are nodes like any other, so after a full outage nobody could admit anybody. |
| Each peer accepts the last disk that it met | Two new disks can reach two peers in opposite orders, and each then has a majority. The order needs one arbiter. |
| **The controller admits; witnesses fence** | An empty replica already waits for testimony from both others. If they testify only once the fence is durable, the old disk has no majority before the new one has a vote. |

Four cases shaped the details.

- A disk that is wiped during a full outage must testify before it is admitted, or the controller that would admit it never restarts.
- A witness that is rolled back forgets the fence. So it accepts testimony only when its directory has every fence that the other witness has.
- A fenced disk may be the right one after all, as when a node once started without its volume. It draws a higher number, repeats its inquiry, and is admitted once the other is silent.
  No number is admitted twice.
- A new cluster at a recycled address was dialled by the old one, and joined it. A node now learns its cluster only from its own seeds. The price is that an empty node needs one live seed.

**A wrong guess.** At first every admission delayed testimonies until it was saved, even a node's first. That cost a founding replica a 100 ms retry, in which seed 349 of 600 destroyed
the witness that it was waiting for. Only a replacement fences anything, so only a replacement delays now. The window is back to what it was, and is not closed.

A second: the founders dropped each other's messages for the moment in which only one knew the cluster's ID, and MicroRaft's backoff made that a second. Forming 64 nodes
took 1,375 ms, against `ScaleTest`'s bound of 1,300. A seed that has no cluster yet is now heard.

A third: that testimony alone would let the controller restart. In 0.1% of swarm seeds it needed the vote of a disk that only it could admit, as when two volumes came back after
their nodes had started without them. Safety needs only an order and a durable fence at both witnesses, and the controller merely chooses. So a witness of the controller's log
now promises a higher incarnation by itself, and the controller commits that promise afterwards.

That change made a latent bug likely, and 2 of `TwinsTest`'s 20 seeds had two leaders. A fenced disk began its new inquiry before its new number was saved, so it asked under the old one,
and counted a witness that had promised it nothing. The inquiry now begins when the number changes.

**Not covered.** A witness that is rolled back forgets a promise that the controller has yet to commit. Two copies of one disk have one incarnation, and are told apart by [their epochs](bugs/cloned-disk.md).

## Maps

A node served maps from its copy of the directory, so a producer that started just after a delete and re-create was bound to the old topic. Its first message was acknowledged and dropped, with no fault.

| option | verdict |
| --- | --- |
| The delete waits for every log, or every node | One cut-off log would block it, and deleting is how a full cluster recovers. (Its [answer now waits](bugs/send-after-delete.md), but not its effect.) |
| The controller serves maps | 20,000 producers would each fetch 2,000 lanes from one loop. |
| Nodes hold leases, and a delete waits them out | A lease is safe only if its grantor has just proved that it leads, so an idle controller would commit for ever. |
| Raft's ReadIndex | Built, and it passed the tests. But it costs a commit, and a new producer waits out the controller's election, 0.7 s or more. The history has it, as "execute commands once". |
| **A quorum read** | No leader and no commit. With the leader cut off, new producers have their maps from the other nodes within 50 ms (`RecreatedTopicTest`). |

A client that starts where two of the controller's three replicas are out of reach now waits. Its node cannot tell replicas that are down from replicas that have deleted the topic behind a partition,
which is what `DeletedTopicTest` does to it. A replica that holds an entry it cannot yet apply also stays silent, so a leader that dies in the middle of a commit can still cost starting clients an election.

The same read fixes a worker that started just after its group was deleted: it found the group in a stale map, did not create it, and stopped.

A parent that was gone counted as finished. That is true only for the groups that the parent's log still has, so the check is by group, and covers deleted topics, deleted groups and seeks alike.

## Commands

A first attempt that TCP delivered 6 s late deleted a re-created topic, and a late seek skipped 785 messages (`LateCommandTest`).

Naming the topic or group by its ID would fix those two, but not a late create, alter or drain. A client's own random ID needs a rule for forgetting it, and a wall clock must not be that rule.
So the controller issues ordered tickets, with no commit, and remembers the outcomes of the highest 4,096. Anything lower is refused. Refusals are remembered too: a create that was told
"already exists" must not succeed after a later delete. The cost is one more round trip. In return, a retry of a create that succeeded now says so.

A vouch has a ticket from the node's process, so a retry cannot vouch for a disk that was swapped in between. Splits, moves and merges need none, since a lane is sealed once.

## Clients that outlive their cluster

A new cluster numbers its topics, groups, lanes and grants as the old one did. Producers and workers now put their map's cluster ID in every hello.
