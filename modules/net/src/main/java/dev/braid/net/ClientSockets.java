package dev.braid.net;

/** What the connections of a node's clients share: its loop's time, and its memory. */
record ClientSockets(
    PrincipalQueues<NettyConnection> reads, ClientWrites writes, SlowClients slowClients) {}
