package dev.braid.broker.group;

/** A slice's sender, with the delivery that it is part of. */
record Grant(LaneDelivery delivery, SliceSender sender) {}
