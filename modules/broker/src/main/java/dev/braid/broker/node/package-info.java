/**
 * Puts a node together: its replicas, its leaders' duties, its sessions, and its copy of the
 * metadata.
 */
package dev.braid.broker.node;
