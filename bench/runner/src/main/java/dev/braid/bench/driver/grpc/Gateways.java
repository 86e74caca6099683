package dev.braid.bench.driver.grpc;

import dev.braid.api.Address;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.net.Tls;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives each client a thread and a connection of its own to one gateway after another. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Gateways {
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TICK_MILLIS = 250;
  private static final long RETRY_MILLIS = 20;

  private final List<Address> addresses;
  private final ChannelCredentials credentials;
  private final EventLoopGroup loops;
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt(1_000));

  Gateways(List<Address> addresses, Optional<Path> credentials, int threads) {
    this.addresses = addresses;
    this.credentials = credentials.map(Gateways::tls).orElseGet(InsecureChannelCredentials::create);
    this.loops = new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory());
  }

  private static ChannelCredentials tls(Path folder) {
    try {
      return TlsChannelCredentials.newBuilder()
          .trustManager(folder.resolve(Tls.AUTHORITY).toFile())
          .keyManager(folder.resolve(Tls.CERTIFICATE).toFile(), folder.resolve(Tls.KEY).toFile())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A stream that is opened again, elsewhere, whenever it ends. Its state belongs to its loop. */
  abstract class Stream<Q, R> {
    final EventLoop loop = loops.next();

    private int gateway = turn.getAndIncrement();
    private ManagedChannel channel;
    private boolean closed;
    StreamObserver<Q> requests;
    long progressAt;

    /** Makes the call, sets {@link #requests}, and sends the first. */
    abstract void begin(BraidGrpc.BraidStub stub, StreamObserver<R> responses);

    abstract void onResponse(R response);

    /** Returns whether the gateway owes it progress. */
    abstract boolean onTick();

    final void start() {
      loop.execute(this::connect);
      loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    final void disconnect() {
      closed = true;
      channel.shutdownNow();
    }

    private void tick() {
      if (!closed) {
        if (onTick() && System.nanoTime() - progressAt > SILENCE_NANOS) {
          channel.shutdownNow();
        }
        loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
      }
    }

    private void connect() {
      if (closed) {
        return;
      }
      Address address = addresses.get(gateway++ % addresses.size());
      channel =
          NettyChannelBuilder.forAddress(address.host(), address.port(), credentials)
              .eventLoopGroup(loop)
              .channelType(EpollSocketChannel.class)
              .executor(loop)
              .disableRetry()
              .maxInboundMessageSize(Integer.MAX_VALUE)
              .build();
      progressAt = System.nanoTime();
      begin(BraidGrpc.newStub(channel), new Responses());
    }

    private final class Responses implements StreamObserver<R> {
      @Override
      public void onNext(R response) {
        onResponse(response);
      }

      @Override
      public void onError(Throwable error) {
        if (Status.fromThrowable(error).getCode() != Status.Code.UNAVAILABLE) {
          System.err.println("a stream has ended: " + error.getMessage());
        }
        onCompleted();
      }

      @Override
      public void onCompleted() {
        channel.shutdownNow();
        loop.schedule(Stream.this::connect, RETRY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }
}
