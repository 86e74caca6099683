/**
 * What the commands and the console show, worked out from a {@link dev.braid.view.Snapshot}. Each
 * view is a record, which is also its JSON, and can write itself as text.
 */
package dev.braid.view;
