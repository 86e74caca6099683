# An acknowledgement names the records that it is for

**Decision.** Each append carries a running digest of its outbox's records. A lane saves an append only if that continues the digest it has stored,
and returns its digest with every acknowledgement and seal. A producer that finds another's digest under its own numbers stops.

**Problem.** Clones of a VM snapshot share a producer's ID and sequence numbers. The second clone's sends passed for duplicates: they were acknowledged, and not stored.
`ClonedProducerTest` shows it with the check removed.

| Option | Why not |
| --- | --- |
| Treat "already saved" as an error if the send went only once | A restored clone's connections are dead, so its first sends always go twice |
| Take a new ID on every new connection | A send that is in doubt must be retried under its old ID |
| Compare only the duplicate's own checksum | Acknowledgements are cumulative: a lost send 5 is settled by a saved send 6, or by a seal |
| **A running digest, as in Raft's log matching** | Chosen. It costs 4 bytes for each message on disk, and a lane's row for a producer grows from 24 bytes to 32 |

Clones that write to different lanes do not meet. Their messages are told apart by [a third part of the ID](bugs/clones-share-ids.md).
