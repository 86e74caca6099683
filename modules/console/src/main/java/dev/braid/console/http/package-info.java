/** HTTP on Netty, with threads of its own, and with slots that anonymous callers cannot fill. */
@NullMarked
package dev.braid.console.http;

import org.jspecify.annotations.NullMarked;
