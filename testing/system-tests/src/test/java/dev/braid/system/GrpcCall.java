package dev.braid.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** One gRPC stream. */
final class GrpcCall<Q, R> extends ClientCall.Listener<R> implements AutoCloseable {
  private final ClientCall<Q, R> call;
  private final BlockingQueue<Optional<R>> responses = new LinkedBlockingQueue<>();
  private final CompletableFuture<Status> ended = new CompletableFuture<>();

  GrpcCall(Channel channel, MethodDescriptor<Q, R> method, String token) {
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(this, headers);
    call.request(Integer.MAX_VALUE);
  }

  @Override
  public void onMessage(R response) {
    responses.add(Optional.of(response));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    ended.complete(status);
    responses.add(Optional.empty());
  }

  synchronized GrpcCall<Q, R> send(Q request) {
    call.sendMessage(request);
    return this;
  }

  /** Empty if the stream ends first. */
  Optional<R> poll() {
    try {
      Optional<R> response = responses.poll(Wait.LIMIT.toSeconds(), SECONDS);
      assertThat(response).as("a response or an end, in time").isNotNull();
      return response;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  R next() {
    return poll().orElseThrow(() -> new AssertionError("the stream has ended: " + ended.join()));
  }

  /** Passes over the others, such as heartbeats. */
  R next(Predicate<R> wanted) {
    long deadline = System.nanoTime() + Wait.LIMIT.toNanos();
    for (R response = next(); ; response = next()) {
      if (wanted.test(response)) {
        return response;
      }
      assertThat(System.nanoTime() - deadline).as("the response, in time").isNegative();
    }
  }

  Status status() {
    return ended.orTimeout(Wait.LIMIT.toSeconds(), SECONDS).join();
  }

  Status.Code end() {
    return status().getCode();
  }

  @Override
  public synchronized void close() {
    call.cancel("the test is done with it", null);
  }
}
