/** The log on standard error. */
package dev.braid.server.logging;
