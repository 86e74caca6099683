# Crowds, and a node that is full

## Without TLS, a crowd never came back

**The problem.** 16,000 quiet producers, in four processes, lost all three nodes at once. A minute after the nodes were back, a tenth of the crowd had connections, and sends were failing ([the bug](bugs/crowd-never-comes-back.md)).

**How we knew why.** Nearly all of the nodes' sockets had been sent nothing: about 3,100, which is their 1,024 places for strangers each. Clients dialled 12,000 times a second.
A dial takes several passes through its loop's tasks before its hello leaves. With thousands under way that took longer than the second for which a node keeps a silent socket in a crowd. So each was evicted, and dialled again.

**Decision.** A loop has at most 32 dials of one node under way, with or without TLS, and the newest goes first. A plain dial keeps its turn until its hello can leave. One that is closed while it waits is never dialled.

| option | why not |
| --- | --- |
| More places for strangers | They are files, which the node keeps for its logs. And the clients would still spend their time dialling |
| `TCP_DEFER_ACCEPT`, so that silent sockets take no place | It would help older clients too. But it holds only while the queue of half-open connections does, which is 4,096 by default, and it too leaves the dials unpaced. Not tried |
| Keep the turn until the node answers | A node that is paused would hold every turn, and so would any listener that does not speak first. Not tried |

| three shared cores | dials | silent sockets | the backlog had gone after | failed sends |
| --- | ---: | ---: | --- | ---: |
| before | 764,000 | 3,100 | not in 73 s | 26,153 |
| after | 70,000; 75,000 | under 310 | 43 s; 48 s, under a profiler | 0 |
| after, on a later commit, beside other busy processes | 34,000 | under 290 | **not in 64 s,** when we stopped it | 4,715 |

Those 43 s are spent computing. Half of a client's loop goes on the timeouts and hedges of its 4,000 producers' waiting sends, and the cold nodes have less than half a core each.

**So the collapse is gone, but the margin is not there.** In the last run the crowd was coming back, at only 300 to 700 dials a second. A turn lasts three passes through a late loop's tasks, so a higher limit for plain dials, or fewer passes, is the next thing to try.

**Not measured:** such a crowd with TLS, whose dials were paced already; a cold start at the full load; and a zone's return.

## A full node refused its operator

**The problem.** Once clients held all of a node's connections, `cluster health` was refused like any other, and no alert said why sends were failing. With credentials one principal cannot take the last seat, but several can, and an operator may be the crowd's principal.

**Decision.** A node keeps 16 more seats, for calls that only operators make. A hello does not say whose it is, so one that finds no seat waits up to 50 ms for the request behind it. A producer's proof follows at once, and gets the goodbye that it always did.
If nothing follows, the hello gets a spare seat on trial, since a command of a later format awaits the welcome, and nothing behind a hello by TLS is read before that. Any other request ends such a connection, and so do 10 s.

| option | why not |
| --- | --- |
| Welcome everybody on trial | A welcome resets a producer's backoff, so a refused crowd would dial eight times as often |
| A field in the hello | It has one form for all releases |
| A port for operators | One more address to configure, open and secure |

Refusals are counted, `BraidConnectionsExhausted` fires on the first, and health has a notice. That is not a problem, or a full node would block the rolling restart that raises its limit.

**What is left.** With credentials, producers whose principal may also observe everything are welcomed on trial and then closed, so they dial more often than other refused producers, and compete for the spare seats.
