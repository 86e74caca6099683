package dev.braid.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.protocol.codec.Codec;
import org.junit.jupiter.params.provider.ArgumentsSource;

/** What nodes say to each other. */
class NodesFuzzTest {
  private static final Codec<LogMessage> LOG_MESSAGE = Codec.of(LogMessage.class);

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void peerMessage(byte[] bytes) {
    Decoders.refusesOrRoundTrips(PeerMessage.CODEC, bytes);
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void logMessage(byte[] bytes) {
    Decoders.refusesOrRoundTrips(LOG_MESSAGE, bytes);
  }
}
