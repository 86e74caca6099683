/**
 * What the commands show, worked out from a {@link dev.braid.cli.view.Snapshot}. Each view is a
 * record, which is also its JSON, and can write itself as text.
 */
package dev.braid.cli.view;
