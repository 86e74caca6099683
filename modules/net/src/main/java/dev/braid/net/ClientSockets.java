package dev.braid.net;

/** What the connections of a node's clients share: its loop's time, its threads and its memory. */
record ClientSockets(
    PrincipalQueues<NettyConnection> reads,
    ReadAhead readAhead,
    ClientWrites writes,
    IoThreads ioThreads,
    SlowClients slowClients) {}
