package dev.braid.broker.cluster;

import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.UsualRate;

/** What a seal tells its children's logs of a key that is to have lanes of its own. */
public record KeyPast(int topic, Range key, UsualRate usual) {}
