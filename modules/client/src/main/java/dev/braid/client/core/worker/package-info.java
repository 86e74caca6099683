/** The worker's state machine: slices, leases and the scheduling of calls. It does no I/O. */
package dev.braid.client.core.worker;
