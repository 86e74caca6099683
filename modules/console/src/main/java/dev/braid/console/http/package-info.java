/** HTTP on Netty, with threads of its own, and with slots that strangers cannot fill. */
package dev.braid.console.http;
