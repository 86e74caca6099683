package dev.braid.client;

import dev.braid.api.Address;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.producer.MapFetcher;
import java.util.HashSet;
import java.util.List;

/** Real producers on a {@link FakeHost}. */
final class FakeProducers {
  static final Address SEED = Address.parseAll("node:1").get(0);

  private FakeProducers() {}

  static Producer on(FakeHost fake, ProducerOptions options) {
    Bootstrap bootstrap = new Bootstrap(List.of(SEED), "");
    return new BufferedProducer(
        fake.host,
        new MapFetcher(fake.host, bootstrap),
        bootstrap,
        "t",
        1,
        options,
        new HashSet<>());
  }
}
