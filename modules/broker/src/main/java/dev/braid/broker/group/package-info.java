/**
 * Delivery to groups. There is no coordinator: each worker reports to a sample of the nodes, and
 * each lane's leader hands out that lane's slices, leases them, and holds them behind their
 * parents.
 */
package dev.braid.broker.group;
