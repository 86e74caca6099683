/** Reads what a topic holds, outside any group. Start at {@link dev.braid.history.LiveReader}. */
package dev.braid.history;
