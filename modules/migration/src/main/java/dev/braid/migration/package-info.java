/**
 * The one-way migration of 6f46935's data folders. It has that commit's layouts and rules, so that
 * no node needs them. Start reading at {@link dev.braid.migration.Migration}.
 */
package dev.braid.migration;
