/**
 * Producers' requests, from the node that they are connected to, to the one that they are for. They
 * go on connections of their own, as a client's do, so that Raft never waits behind them.
 */
package dev.braid.broker.relay;
