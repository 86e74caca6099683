/** The producer's state machine: routing, numbering and resending. It does no I/O. */
package dev.braid.client.core.producer;
