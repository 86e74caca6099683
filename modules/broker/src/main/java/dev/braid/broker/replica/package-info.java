/**
 * A node's replicas, behind a boundary that a thread could stand on. The node holds the public
 * classes, and sends them messages. All else here belongs to a log's loop.
 */
package dev.braid.broker.replica;
