/**
 * The loop and network ports, on Netty. A frame is a 4-byte big-endian length and then that many
 * bytes. Clients start {@link dev.braid.net.ClientThreads}; a node starts {@link
 * dev.braid.net.NodeThreads}.
 */
package dev.braid.net;
