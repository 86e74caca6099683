# A sale must need no new memory

**Decision.** A node touches its whole heap off the loop once it has work.
A flood leaves the page cache once every group has read it.
A large field is copied once, so that a sale makes little garbage.

**Problem.** The first sale on a fresh VM collapsed, and we had been publishing figures from VMs whose memory we had written to
first. A user's machine will not be so prepared.

**How we knew.** A kernel profile of a collapse had up to eight cores zeroing pages inside the collectors' pauses (most of that in
the bench's own JVMs), and one more giving new pages to the page cache in the log writers. On these VMs the first touch of a page
costs 12.7 µs, and of a huge page 6.5 ms; and what is freed goes back to the host, so that every run is a first one.

| where a sale took new memory | option | result |
| --- | --- | --- |
| the page cache, 400 MB a second | direct writes | Not built: a backlog could then never come from memory, and a tail needs padding. |
| | **drop what every group has read** (`Evictions`) | The writers' time in the page allocator fell from 1.06 cores to 0.01. |
| the heap, 280 MB a node | the JVM's `AlwaysPreTouch` | An idle node would take 600 MB. |
| | **touch it off the loop, once the node has written 8 MB** (`Heap`) | Collections in a sale take 3 to 4 ms. A working node's RSS rose from 470 MB to 610 to 770. |
| garbage, 9 KB a message in the nodes | **copy a large field once** (`ByteWriter`) | A node collects about a third as often. |
| entries over 512 KB, each of which began a marking cycle | **regions of 4 MB** | Not measured alone. |

Together with the changes in [the cost of a message](cost-of-a-message.md), a shortened sale that was the first run on a fresh VM
gave 48 ms, where it used to give seconds.

**What went wrong.** At first everything that had been read was dropped. Reading it again then came from the disk, and while it did,
syncs took 100 to 180 ms. So only a flood (over 7 MB a second in one log) is dropped now. A group that replays a sale still reads
it from the disk, [at a pace that spares live traffic](backlogs.md). And once workers fall behind nothing is dropped, so an overload
brings this cost back.

**Wrong guess.** That this was all of it. With the heap touched and the cache dropped by hand, the sale still fell 2.5 s behind.
