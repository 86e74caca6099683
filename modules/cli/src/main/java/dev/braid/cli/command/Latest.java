package dev.braid.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What {@code cluster up} leaves in the working folder, for the commands that follow it. */
enum Latest {
  SEEDS("seeds"),
  CREDENTIALS("credentials-folder"),
  FOLDER("cluster-folder");

  static final String USUAL_FOLDER = ".braid/cluster";

  private final String name;

  Latest(String name) {
    this.name = name;
  }

  /** Where the cluster that was last started from here is, or else where one would be. */
  static Path folder() {
    return Path.of(FOLDER.read().orElse(USUAL_FOLDER));
  }

  /** For deleting, which must not guess. */
  static Path certainFolder() {
    return Path.of(
        FOLDER
            .read()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the last 'cluster up' here did not succeed, so say with --dir which"
                            + " cluster to delete")));
  }

  static boolean isIn(Path folder) {
    return folder().toAbsolutePath().normalize().equals(folder.toAbsolutePath().normalize());
  }

  /** Its folder is kept, or else the next command would mean the cluster in the usual one. */
  static void forgetNodes() throws IOException {
    SEEDS.forget();
    CREDENTIALS.forget();
  }

  void forget() throws IOException {
    Files.deleteIfExists(file());
  }

  Optional<String> read() {
    try {
      return Optional.of(Files.readString(file()).strip()).filter(text -> !text.isEmpty());
    } catch (IOException noLocalCluster) {
      return Optional.empty();
    }
  }

  void write(String text) throws IOException {
    Files.createDirectories(file().getParent());
    Files.writeString(file(), text + "\n");
  }

  private Path file() {
    return Path.of(".braid", name);
  }
}
