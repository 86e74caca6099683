package dev.braid.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls a directory of credentials, and reloads them when they have changed. A change must be seen
 * twice in a row, since a certificate and its key are not replaced in one step.
 */
public final class CredentialWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialWatcher.class);
  private static final List<String> FILES =
      List.of(Tls.AUTHORITY, Tls.CERTIFICATE, Tls.KEY, Tls.TOKEN);

  private final Path directory;
  private final Runnable reload;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("braid-credentials", true));
  private List<String> loaded;
  private List<String> lastSeen;

  /**
   * If {@code reload} throws, it must have changed nothing. The reload is retried at the next
   * change.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The poll catches what it can throw.
  public CredentialWatcher(Path directory, Runnable reload) {
    this.directory = directory;
    this.reload = reload;
    loaded = lastSeen = contents();
    thread.scheduleWithFixedDelay(this::poll, 1, 1, TimeUnit.SECONDS);
  }

  private void poll() {
    List<String> seen = contents();
    if (seen.equals(lastSeen) && !seen.equals(loaded)) {
      loaded = seen;
      try {
        reload.run();
        LOG.info("reloaded the credentials in {}", directory);
      } catch (RuntimeException e) {
        LOG.error("keeping the earlier credentials: {}", e.getMessage());
      }
    }
    lastSeen = seen;
  }

  private List<String> contents() {
    List<String> contents = new ArrayList<>();
    for (String name : FILES) {
      try {
        contents.add(Files.readString(directory.resolve(name), StandardCharsets.ISO_8859_1));
      } catch (NoSuchFileException optional) {
        contents.add("");
      } catch (IOException e) {
        contents.add(e.toString());
      }
    }
    return contents;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
