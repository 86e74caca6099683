/**
 * What every node knows of the cluster: its copy of the controller's metadata, and how to reach its
 * peers and clients.
 */
package dev.braid.broker.cluster;
