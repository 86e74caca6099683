package dev.braid.cli;

import dev.braid.cli.command.Commands;
import dev.braid.protocol.model.Unicode;
import dev.braid.server.Decorators;
import dev.braid.server.NameCache;
import dev.braid.server.ServerMain;
import java.util.List;

/** The {@code braid} command. It ends with 0 if all went well, 1 if not, and 2 if misused. */
public final class BraidMain {
  private BraidMain() {}

  public static void main(String[] arguments) {
    List<String> words = List.of(arguments);
    if (words.stream().anyMatch(Unicode::hasLostBytes)) {
      System.err.println("braid: an argument is not text in this locale; try LC_ALL=C.UTF-8");
      System.exit(2);
    } else if (words.indexOf("server") == 0 && !words.contains("--help") && !words.contains("-h")) {
      // A node reads its own flags, and has no use for the other commands in its memory.
      ServerMain.run(words.subList(1, words.size()), Decorators.NONE);
    } else {
      NameCache.shorten();
      int status = Commands.all().execute(arguments);
      if (status == 0 && System.out.checkError()) {
        System.err.println("braid: the command ran, but its output could not be written");
        status = 1;
      }
      System.exit(status);
    }
  }
}
