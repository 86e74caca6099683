/**
 * Delivery to groups. There is no coordinator: every worker reports to every node, and each lane's
 * leader hands out that lane's slices, leases them, and holds them behind their parents.
 */
package dev.braid.broker.group;
