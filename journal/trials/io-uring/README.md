A loser of [the cost of a message](../../cost-of-a-message.md): Netty on io_uring in place of epoll. It applies to commit a16fce1. The system property `uring` turns it on: `ring` (measured) reads into a shared ring of buffers, and `basic` does not.
