package dev.braid.bench.pulsar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** Finds the nodes whose bookies store each segment, so that a fault can strike a follower. */
final class Ensembles implements AutoCloseable {
  private final BookKeeper client;

  Ensembles(Seeds seeds) {
    try {
      client = new BookKeeper(new ClientConfiguration().setMetadataServiceUri(seeds.ledgersUri()));
    } catch (IOException | InterruptedException | BKException e) {
      throw new CompletionException(e);
    }
  }

  /** Those of each segment's newest ledger. Ledgers are listed oldest first. */
  Map<Long, List<Integer>> bySegment() {
    Map<Long, List<Integer>> nodes = new HashMap<>();
    try {
      for (long id : new BookKeeperAdmin(client).listLedgers()) {
        LedgerMetadata ledger = client.getLedgerMetadata(id).join();
        String name = label(ledger, "pulsar/managed-ledger");
        if (name.contains(PulsarTarget.TOPIC)
            && label(ledger, "component").equals("managed-ledger")) {
          nodes.put(Long.valueOf(name.substring(name.lastIndexOf('-') + 1)), nodesOf(ledger));
        }
      }
    } catch (IOException e) {
      throw new CompletionException(e);
    }
    return nodes;
  }

  private static String label(LedgerMetadata ledger, String name) {
    return new String(ledger.getCustomMetadata().getOrDefault(name, new byte[0]), UTF_8);
  }

  private static List<Integer> nodesOf(LedgerMetadata ledger) {
    return ledger.getAllEnsembles().lastEntry().getValue().stream()
        .map(bookie -> Integer.valueOf(bookie.getId().replace(PulsarServers.BOOKIE_PREFIX, "")))
        .toList();
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (InterruptedException | BKException e) {
      throw new CompletionException(e);
    }
  }
}
