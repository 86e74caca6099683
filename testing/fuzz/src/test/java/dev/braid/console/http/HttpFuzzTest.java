package dev.braid.console.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.client.Admin;
import dev.braid.console.Console;
import dev.braid.console.Node;
import dev.braid.console.metrics.Vitals;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.provider.ArgumentsSource;

class HttpFuzzTest {
  private static final String TOKEN = "open-sesame";
  private static final Console CONSOLE = new Console(new Lone());

  /** Whatever is sent, nothing breaks; and without the token, only a probe succeeds. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void http(byte[] bytes) {
    String answer = answerTo(bytes);
    assertThat(answer).doesNotStartWith("HTTP/1.1 500");
    if (answer.startsWith("HTTP/1.1 200") && !new String(bytes, ISO_8859_1).contains(TOKEN)) {
      assertThat(answer).matches("(?s).*\r\n\r\n(alive|ready)\n");
    }
  }

  private static String answerTo(byte[] bytes) {
    EmbeddedChannel socket =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }
        };
    Seating seating = new Seating(socket.eventLoop());
    seating.seatStranger(socket);
    List<Runnable> work = new ArrayList<>();
    new Visit(CONSOLE, seating, work::add, true).attachTo(socket);
    socket.writeInbound(Unpooled.wrappedBuffer(bytes));
    work.forEach(Runnable::run); // Outside Netty, which would swallow a failure.
    StringBuilder answer = new StringBuilder();
    socket.outboundMessages().forEach(it -> answer.append(((ByteBuf) it).toString(ISO_8859_1)));
    socket.finishAndReleaseAll();
    return answer.toString();
  }

  /** A node that knows one token, and has no cluster behind it. */
  private static final class Lone implements Node {
    @Override
    public Admission mayObserve(Caller caller) {
      return TOKEN.equals(caller.authorization()) ? Admission.ALLOWED : Admission.UNKNOWN;
    }

    @Override
    public Admission mayRead(Caller caller, String topic) {
      return mayObserve(caller);
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Vitals> vitals() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public Admin admin() {
      throw new IllegalArgumentException("there is no cluster");
    }
  }
}
