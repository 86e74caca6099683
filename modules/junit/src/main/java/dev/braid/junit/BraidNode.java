package dev.braid.junit;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A real node, in a process and a folder of its own. In a static field it serves a whole class, and
 * otherwise each test has a new one.
 *
 * <pre>{@code
 * @RegisterExtension static final BraidNode NODE = new BraidNode().withTopic("payments");
 * }</pre>
 *
 * <p>It runs the {@code braid} on the {@code PATH}, unless the system property {@code
 * braid.release} names a release's folder or archive.
 */
public final class BraidNode
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  /** With a node's other ports, these stay below those that kernels give to outgoing sockets. */
  private static final int FIRST_PORT = 10_000;

  private static final int END_PORT = 28_000;

  private final List<String> flags = new ArrayList<>();
  private final List<String> topics = new ArrayList<>();
  private Workspace workspace;

  /** The ID of the class or test for which it was started. */
  private String owner;

  /** Creates this topic, with default settings, before any test runs. */
  public BraidNode withTopic(String name) {
    requireUnstarted();
    topics.add(name);
    return this;
  }

  /** One of a node's settings, such as {@code kafka} and {@code on}. */
  public BraidNode withSetting(String name, String value) {
    requireUnstarted();
    flags.add("--set=" + name + "=" + value);
    return this;
  }

  /** For {@code Braid.connect}. It stays the same through {@link #stop} and {@link #start}. */
  public String seeds() {
    return started().read(".braid/seeds").strip();
  }

  /**
   * Runs one of the command line's commands against this node, and returns its standard output.
   *
   * @throws IllegalStateException with the command's complaint, unless it ends with 0
   */
  public String run(String... words) {
    return started().braid(List.of(words));
  }

  /** Stops the node, and keeps its data. */
  public void stop() {
    run("cluster", "down");
  }

  /** Starts it again after {@link #stop}, and waits until it serves. */
  public void start() {
    run("cluster", "up");
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    beforeEach(context);
  }

  @Override
  public synchronized void beforeEach(ExtensionContext context) {
    if (workspace != null) {
      return;
    }
    owner = context.getUniqueId();
    workspace = new Workspace();
    int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
    List<String> up = new ArrayList<>(List.of("cluster", "up", "--nodes=1", "--port=" + port));
    up.addAll(flags);
    workspace.braid(up);
    topics.forEach(topic -> run("topic", "create", "--timeout=1m", "--", topic));
  }

  @Override
  public synchronized void afterEach(ExtensionContext context) {
    if (workspace != null && context.getUniqueId().equals(owner)) {
      workspace.close();
      workspace = null;
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    afterEach(context);
  }

  private synchronized Workspace started() {
    if (workspace == null) {
      throw new IllegalStateException(
          "the node runs only during tests, and only if its field has @RegisterExtension");
    }
    return workspace;
  }

  private synchronized void requireUnstarted() {
    if (workspace != null) {
      throw new IllegalStateException("the node has started: use run(...) to change it");
    }
  }
}
