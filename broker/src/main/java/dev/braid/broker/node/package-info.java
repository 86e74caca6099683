/**
 * Puts a node together: its replicas, its leaders' duties, its sessions, and its following of the
 * controller.
 */
package dev.braid.broker.node;
