import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A client that is not Braid's Java one, in a child process. The driver makes its messages, and is
 * its handler, so the child only translates lines: README.md gives them.
 */
final class Outside {
  private static final HexFormat HEX = HexFormat.of();

  private final Process child;
  private final PrintStream toChild;
  private final Map<String, Consumer<Api.Answer>> unanswered = new ConcurrentHashMap<>();

  /** Returns once the child has said that it is ready. */
  Outside(List<String> command) {
    try {
      child = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      if (!"ready".equals(child.inputReader(UTF_8).readLine())) {
        throw new IOException(command + " did not start");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    toChild = new PrintStream(child.getOutputStream(), true, UTF_8);
  }

  Outside asProducer() {
    onEachLine(
        line -> {
          String[] words = (line + " ").split(" ", 4);
          var answer = new Api.Answer(words[1], words[2], words[3].strip(), null, false);
          unanswered.remove(words[0]).accept(answer);
        });
    return this;
  }

  void send(long number, Api.Content it, Consumer<Api.Answer> then) {
    unanswered.put(Long.toString(number), then);
    String bytes = HEX.formatHex(it.headers().get("h0")) + " " + HEX.formatHex(it.value());
    toChild.println(number + " " + it.key() + " " + it.subKey() + " " + bytes);
  }

  Api.Member asWorker(Consumer<List<Api.Got>> handler) {
    onEachLine(line -> Thread.startVirtualThread(() -> call(line.split(" "), handler)));
    return new Api.Member(child.onExit().thenAccept(_ -> {}), null, null, null);
  }

  private void call(String[] words, Consumer<List<Api.Got>> handler) {
    List<Api.Got> batch = new ArrayList<>();
    Driver.orDie(() -> Arrays.stream(words).skip(1).map(Outside::got).forEach(batch::add));
    try {
      handler.accept(batch);
      toChild.println(words[0] + " ok");
    } catch (RuntimeException onPurpose) {
      toChild.println(words[0] + " failed");
    }
  }

  private static Api.Got got(String word) {
    String[] it = word.split(",");
    var content =
        new Api.Content(it[1], it[2], Map.of("h0", HEX.parseHex(it[3])), HEX.parseHex(it[4]));
    long[] place = Arrays.stream(it).skip(5).mapToLong(Long::parseLong).toArray();
    return new Api.Got(it[0], content, place[0], place[1], place[2], place[3]);
  }

  private void onEachLine(Consumer<String> action) {
    Thread.ofPlatform()
        .start(() -> Driver.orDie(() -> child.inputReader(UTF_8).lines().forEach(action)));
  }
}
