package dev.braid.cli.command;

import dev.braid.archive.format.Archive;
import dev.braid.archive.store.Store;
import java.net.URI;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options of a command that uses an archive. */
final class StoreOptions {
  private static final String DEFAULT_FOLDER = "braid-archive";

  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      defaultValue = "${env:BRAID_ARCHIVE}",
      description =
          "s3://BUCKET/PREFIX, or a folder. Default: BRAID_ARCHIVE; or where one is needed, ./"
              + DEFAULT_FOLDER)
  private String place;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      defaultValue = "${env:AWS_ENDPOINT_URL}",
      description = "That of a store other than Amazon's. Default: AWS_ENDPOINT_URL")
  private URI endpoint;

  boolean isGiven() {
    return place != null && !place.isEmpty();
  }

  <T> T use(String topic, Function<Archive, T> work) {
    try (Store store =
        Store.at(isGiven() ? place : DEFAULT_FOLDER, Optional.ofNullable(endpoint))) {
      return work.apply(new Archive(store, topic));
    }
  }
}
