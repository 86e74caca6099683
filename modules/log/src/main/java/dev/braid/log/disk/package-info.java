/** The port to a disk, which the server and the simulator each implement. */
package dev.braid.log.disk;
