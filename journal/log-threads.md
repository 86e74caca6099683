# Threads for logs

**Decision.** A node with six cores or more gives its logs loops of their own, behind [the boundary](log-boundary.md). The node's thread runs those until it uses over half a core. The busiest then takes a thread, until the load has passed.
