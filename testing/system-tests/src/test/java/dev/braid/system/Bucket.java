package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** SeaweedFS on loopback, with keys of its own. */
final class Bucket implements AutoCloseable {
  private static final String KEYS =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
      """;

  final Process process;
  private final Path folder;
  private final String master;
  private final int port = Ports.reserve();

  Bucket(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    int master = Ports.reserve();
    int masterRpc = Ports.reserve();
    List<String> words =
        new ArrayList<>(
            List.of(
                ("weed server -dir=. -ip=127.0.0.1 -master.telemetry=false"
                        + " -master.volumeSizeLimitMB=256 -volume.max=64 -volume.minFreeSpace=0 -s3"
                        + " -s3.config=keys.json -s3.port.iceberg=0 -filer.localSocket=filer.sock"
                        + " -s3.localSocket=s3.sock")
                    .split(" ")));
    words.addAll(
        List.of("-s3.port=" + port, "-master.port=" + master, "-master.port.grpc=" + masterRpc));
    Stream.of("volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc")
        .forEach(it -> words.add("-" + it + "=" + Ports.reserve()));
    Files.writeString(folder.resolve("keys.json"), KEYS);
    process =
        new ProcessBuilder(words)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    this.master = "127.0.0.1:" + master + "." + masterRpc;
  }

  /** Waits for the server, and makes the bucket. */
  void create(Release release) {
    Wait.until(() -> assertThat(release.shell(": </dev/tcp/127.0.0.1/" + port).status()).isZero());
    Wait.until(
        () ->
            assertThat(
                    release
                        .shell(
                            "echo 's3.bucket.create -name history; s3.bucket.list' | TMPDIR=. weed"
                                + " shell -master="
                                + master)
                        .out())
                .contains("history\tsize"));
  }

  /** Leaves the SDK nowhere else to look for an endpoint, a region or credentials. */
  Map<String, String> environment() {
    return Map.of(
        "BRAID_ARCHIVE", "s3://history/site",
        "AWS_ENDPOINT_URL", "http://127.0.0.1:" + port,
        "AWS_REGION", "us-east-1",
        "AWS_ACCESS_KEY_ID", "test-key",
        "AWS_SECRET_ACCESS_KEY", "test-secret",
        "AWS_EC2_METADATA_DISABLED", "true",
        "AWS_CONFIG_FILE", folder.resolve("none").toString(),
        "AWS_SHARED_CREDENTIALS_FILE", folder.resolve("none").toString(),
        "NO_PROXY", "127.0.0.1");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
