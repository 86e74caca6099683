package dev.braid.net;

/** What the clients' sockets on one of a node's loops share: its time, and the node's memory. */
record ClientSockets(
    PrincipalQueues<ClientTurn> reads, ClientWrites writes, SlowClients slowClients) {}
