/** The disk's port, on real files and threads. */
package dev.braid.server.disk;
