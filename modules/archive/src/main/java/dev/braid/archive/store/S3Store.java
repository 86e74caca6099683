package dev.braid.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A prefix in a bucket. The SDK finds the credentials and the region, as it does for any program.
 */
final class S3Store implements Store {
  static final String SCHEME = "s3://";
  private static final Duration SILENCE = Duration.ofSeconds(20);
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int PAST_THE_END = 416;

  private final String location;
  private final String bucket;
  private final String prefix;
  private final Duration timeout;
  private final S3Client s3;

  S3Store(String url, Optional<URI> endpoint, Duration timeout) {
    this.timeout = timeout;
    String[] parts = url.substring(SCHEME.length()).replaceAll("/+$", "").split("/+", 2);
    if (parts[0].isEmpty()) {
      throw new IllegalArgumentException("'" + url + "' names no bucket");
    } else if (endpoint.filter(it -> !it.toString().matches("https?://.+")).isPresent()) {
      throw new IllegalArgumentException("an endpoint begins with https:// or http://");
    }
    bucket = parts[0];
    prefix = parts.length == 1 ? "" : parts[1] + "/";
    location = SCHEME + String.join("/", parts);
    // Many stores refuse the SDK's own checksums. All check Content-MD5, and every block has a CRC.
    S3ClientBuilder builder =
        S3Client.builder()
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SILENCE))
            .overrideConfiguration(
                it -> it.retryStrategy(retries -> retries.retryOnException(S3Store::isConflict)));
    endpoint.ifPresent(it -> builder.endpointOverride(it).forcePathStyle(true));
    try {
      s3 = builder.build();
    } catch (SdkException e) {
      throw new StoreException("cannot open " + location + "/: " + e.getMessage(), e);
    }
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    String md5 = Md5Utils.md5AsBase64(bytes);
    return call(
        "write",
        name,
        progress -> {
          try {
            s3.putObject(
                it -> it.bucket(bucket).key(prefix + name).ifNoneMatch("*").contentMD5(md5),
                RequestBody.fromContentProvider(
                    () -> progress.watch(new ByteArrayInputStream(bytes)),
                    bytes.length,
                    "application/octet-stream"));
            return true;
          } catch (S3Exception e) {
            return ifStatus(e, PRECONDITION_FAILED, false);
          }
        });
  }

  @Override
  public Optional<byte[]> read(String name, long from, int length) {
    String range = "bytes=" + from + "-" + (from + length - 1);
    return call(
        "read",
        name,
        progress -> {
          try {
            return Optional.of(
                s3.getObject(
                    it -> it.bucket(bucket).key(prefix + name).range(range),
                    (_, body) -> readAll(progress.watch(body))));
          } catch (NoSuchKeyException missing) {
            return Optional.empty();
          } catch (S3Exception e) {
            return ifStatus(e, PAST_THE_END, Optional.of(new byte[0]));
          }
        });
  }

  @Override
  public List<String> list(String folder) {
    String start = prefix + folder + "/";
    return call(
        "list",
        folder,
        _ ->
            s3.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(start).delimiter("/")).stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(start.length()).replace("/", ""))
                .sorted()
                .toList());
  }

  @Override
  public void delete(String name) {
    call("delete", name, _ -> s3.deleteObject(it -> it.bucket(bucket).key(prefix + name)));
  }

  private static byte[] readAll(InputStream body) {
    try {
      return body.readAllBytes();
    } catch (IOException e) {
      throw RetryableException.create(e.getMessage(), e);
    }
  }

  /** S3 asks for a conditional put to be repeated if it overlapped another. */
  private static boolean isConflict(Throwable failure) {
    return failure instanceof S3Exception it && it.statusCode() == CONFLICT;
  }

  private static <T> T ifStatus(S3Exception e, int status, T answer) {
    if (e.statusCode() != status) {
      throw e;
    }
    return answer;
  }

  private <T> T call(String verb, String name, Function<Progress, T> request) {
    Progress progress = new Progress();
    FutureTask<T> call = new FutureTask<>(() -> request.apply(progress));
    Thread.startVirtualThread(call);
    try {
      return progress.await(call, timeout, "cannot " + verb + " " + location + "/" + name + ": ");
    } finally {
      call.cancel(true); // That closes the socket in which a virtual thread is blocked.
    }
  }

  @Override
  public void close() {
    s3.close();
  }

  @Override
  public String toString() {
    return location;
  }
}
