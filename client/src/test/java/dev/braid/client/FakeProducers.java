package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.MapFetcher;
import dev.braid.protocol.model.Address;
import java.util.HashSet;
import java.util.List;

/** Real producers on a {@link FakeHost}. */
final class FakeProducers {
  static final Address SEED = Address.parseAll("node:1").get(0);

  private FakeProducers() {}

  static Producer on(FakeHost fake, ProducerOptions options) {
    Contact contact = new Contact(List.of(SEED), "");
    return new BufferedProducer(
        fake.host, new MapFetcher(fake.host, contact), contact, "t", 1, options, new HashSet<>());
  }
}
