package dev.braid.broker.group;

import dev.braid.protocol.model.Range;

/** Where a slice stands: at its oldest unhandled offset, or if replayed, dead letter. */
record Place(Range range, boolean replayed, long offset) {}
