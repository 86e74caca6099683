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

**Limit.** Clones that write to different lanes do not meet, and their messages may share IDs, so a handler that deduplicates by ID could drop one. Only fresh entropy
after the restore would prevent that, and a JVM is not told of a restore. The guarantees say to create producers afterwards.
