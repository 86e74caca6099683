/** A real node for an application's own tests. */
package dev.braid.junit;
