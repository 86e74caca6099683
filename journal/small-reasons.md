# Stopping for small reasons

Reading Braid against the JDK, Linux and systemd found ways to stop a cluster with no fault of a node. `SmallReasonsIT`, `OpenFilesIT`, `NamesIT` and `JvmFlagsIT` hold the cases.
The options below that were not chosen were argued, and not built.

| problem | chosen | not chosen, and why |
| --- | --- | --- |
| A full pipe on standard error froze the loop | Logback's queue, which drops and counts. A node that ends waits a second for it | Logback's XML file: every command would parse it at its start |
| A quota is invisible to `statvfs`, so the reserve was never kept | The reserve is a nameless file, given up at the first refusal. Room is then measured by allocating it | A named file would be copied into every backup. `quotactl` knows nothing of a file server's quotas |
| XFS kept up to twice each open segment's size | A file is closed when the next of its kind begins | Truncating to the same size would free the space too, but Java skips that call |
| Clients took the logs' descriptors, without TLS | One division of the open files, with or without TLS. A client is refused at its hello, so peers still get in | Refusing at `accept` cannot tell a peer from a client, and gives no reason |
| systemd never retried status 2 | The unit retries everything | A new status for passing failures. No list is whole: a name, an address, a volume and credentials can all be late. It would also change a documented status |
| Only a name's first address was dialled | All, in random order, 250 ms apart | A fixed order keeps meeting a frozen node, whose kernel still accepts |
| A moved name was remembered for 30 s | The JVM's cache is one second, in our own programs | Netty's resolver would cover applications too, but ignores the system's name services |

## The heap

Sizing the heap from the machine has a trap. A leader admits deduplication state by its own heap, and followers cannot refuse it. With equal flags every heap was equal.
Sized by machine, a leader with 4 GB would have overfilled a follower with 600 MB. So an automatic heap counts as 600 MB for that purpose, which a machine of one gigabyte has.
The better cure is for followers to report their heaps. That belongs with [no-memory-budget](bugs/no-memory-budget.md).
