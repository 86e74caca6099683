/** Where an archive's objects are kept: a folder or a bucket. */
package dev.braid.archive.store;
