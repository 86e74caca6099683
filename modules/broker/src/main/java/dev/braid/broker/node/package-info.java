/**
 * Puts a node together: its replicas, its leaders' duties, its sessions, and its copy of the
 * directory.
 */
package dev.braid.broker.node;
