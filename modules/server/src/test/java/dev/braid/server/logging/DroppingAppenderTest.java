package dev.braid.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DroppingAppenderTest {
  @Test
  void linesThatDoNotFitAreDroppedAndCounted() throws Exception {
    BlockingQueue<String> written = new LinkedBlockingQueue<>();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    AppenderBase<ILoggingEvent> stalled =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            written.add(event.getFormattedMessage());
            unblocked.join();
          }
        };
    stalled.start();
    Logger log = (Logger) LoggerFactory.getLogger(DroppingAppenderTest.class);
    DroppingAppender queue = new DroppingAppender();
    queue.setContext(log.getLoggerContext());
    queue.addAppender(stalled);
    queue.start();
    log.setAdditive(false);
    log.addAppender(queue);

    Logging.silently(() -> log.info("unheard"));
    log.info("first");
    assertThat(written.take()).isEqualTo("first");
    for (int line = 0; line < DroppingAppender.QUEUED_LINES + 7; line++) {
      log.info("line {}", line);
    }
    unblocked.complete(null);
    for (int line = 0; line < DroppingAppender.QUEUED_LINES; line++) {
      assertThat(written.take()).isEqualTo("line " + line);
    }
    log.info("last");

    assertThat(written.take()).startsWith("7 lines were dropped");
    assertThat(written.take()).isEqualTo("last");
    queue.stop();
  }
}
