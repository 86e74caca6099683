# One loop with helpers, or several loops

**The problem.** A node's loop was its limit: 87% busy in the sale with TLS, and full at under a million messages a second in `bulk`.

**Decision.** A node keeps one loop. While that is over half busy, other threads read, decrypt, encrypt and write for it (`IoThreads`, `ReadAhead`).
