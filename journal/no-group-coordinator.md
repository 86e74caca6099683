# Groups have no coordinator

**Problem.** The design gives each group a coordinator on some log, yet asks that delivery, and splits, go on while it is
down, and that its loss excuse nobody. So the lane's leader must be able to assign, lease and fence by itself anyway. A
coordinator would be a second way to do the same.

**Options, by reasoning; only the second was built.**
1. A coordinator. A worker talks to few nodes, and balance is global. But every split needs it or a fallback, and a worker must
   dial a new node at the worst moment.
2. Every worker reports to every node: whether it is taking work, its cost for a message, how busy it is, how many slices it
   has. Each leader assigns its own lanes. The leader that splits a lane names a different worker for each child, in the seal.

**Why 2.** A child's worker is already connected, so the first page follows the gate with no handshake. A new leader already
knows the workers. Followers can send pages straight to them. Nothing has to fail over.

**The price.** Connections and statuses grow with workers times nodes: at 1,000 workers, each node holds 1,000 connections and
hears about 1,000 statuses a second. On any one node that is linear. And balance is reached by each leader's small moves, at
random moments, over a second or two, and not in one step. [Sampling](worker-sampling.md) has since removed the product.

**Leases.** A deposed leader must not keep a worker going. So a lease answers only a status that arrived before an entry that
has since committed, and a new leader waits out a whole lease before it takes a slice from a silent worker.

**The gate** is asked by the child and answered by the parent at the commit. The design had the parent tell its children, which
needs a record for each (group, parent, child) and for its acknowledgement. Asking needs none, and serves late groups too.
