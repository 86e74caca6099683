/**
 * Keeps a node from needing new memory just as its load rises. In a virtual machine, the first
 * touch of a page can cost a hundred times what a later one does.
 */
package dev.braid.server.memory;
