/**
 * A node's HTTP port. Nothing here runs, and little is even loaded, until a request asks for it.
 *
 * <p>The probes and {@code metrics} speak of this node alone. The {@code api} behind the page
 * speaks of the whole cluster, which it asks as any client would.
 */
package dev.braid.console;
