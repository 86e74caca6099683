/** Keeps a standby of a topic at a second site, and moves the topic's writes there. */
package dev.braid.archive.mirror;
