/** HTTP on Netty, with threads of its own, and with places that strangers cannot fill. */
package dev.braid.console.http;
