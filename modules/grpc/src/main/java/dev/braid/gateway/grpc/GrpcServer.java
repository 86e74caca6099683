package dev.braid.gateway.grpc;

import dev.braid.api.Address;
import dev.braid.gateway.Caller;
import dev.braid.gateway.Gateway;
import dev.braid.gateway.GatewayThread;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.protocol.Limits;
import io.grpc.DecompressorRegistry;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Accepts and authenticates streams. Each runs wholly on its connection's {@link GatewayThread},
 * from the socket to its producer or worker and on to the nodes.
 */
final class GrpcServer implements Closeable {
  /** HTTP/2's flow control window: what a stream can make the gateway hold unread. */
  static final int WINDOW_BYTES = 64 << 10;

  private static final int REQUEST_BYTES = Limits.MESSAGE_BYTES + WINDOW_BYTES;
  private static final int STREAMS_PER_CONNECTION = 1_000;
  private static final long DRAIN_SECONDS = 5;
  private static final String BEARER = "Bearer ";
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** It logs clients' protocol errors, with which any stranger could fill the node's log. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("io.grpc");

  private final Gateway gateway;
  private final Connections connections;
  private final Set<ServerStream<?, ?>> streams = ConcurrentHashMap.newKeySet();
  private final Server server;

  private GrpcServer(Gateway gateway, Address listen) {
    this.gateway = gateway;
    EventLoop acceptor = gateway.nextThread().eventLoop();
    this.connections = new Connections(acceptor);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(listen.host(), listen.port()))
            .channelFactory(connections::newServerChannel)
            .bossEventLoopGroup(acceptor)
            .workerEventLoopGroup(new GatewayLoops(gateway.threads()))
            .directExecutor()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(STREAMS_PER_CONNECTION)
            .keepAliveTime(2, TimeUnit.MINUTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .decompressorRegistry(DecompressorRegistry.emptyInstance())
            .addStreamTracerFactory(PartialRequest.FACTORY)
            .addService(
                ServerServiceDefinition.builder(BraidGrpc.getServiceDescriptor())
                    .addMethod(BraidGrpc.getProduceMethod(), handler(ProduceStream::new))
                    .addMethod(BraidGrpc.getConsumeMethod(), handler(ConsumeStream::new))
                    .build());
    gateway.tls().ifPresent(tls -> builder.sslContext(new ReloadingSslContext(tls)));
    this.server = builder.build();
  }

  static Closeable start(Gateway gateway, Address listen) throws IOException {
    LIBRARY_LOG.setLevel(Level.OFF);
    GrpcServer started = new GrpcServer(gateway, listen);
    try {
      started.server.start();
    } catch (IOException e) {
      throw new IOException("cannot listen on " + listen + ": " + e.getCause(), e);
    }
    return started;
  }

  private <Q, R> ServerCallHandler<Q, R> handler(
      BiFunction<ServerCall<Q, R>, ServerStream.Origin, ServerStream<Q, R>> newStream) {
    return (call, headers) -> {
      Optional<Caller> caller =
          gateway.authenticate(
              call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION), tokenIn(headers));
      if (caller.isEmpty()) {
        String why = "a certificate or a token that the access rules know is needed";
        call.close(Status.UNAUTHENTICATED.withDescription(why), new Metadata());
        return new ServerCall.Listener<>() {};
      }
      SocketAddress client = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
      Connections.Connection connection = connections.from(client);
      ServerStream<Q, R> stream =
          newStream.apply(call, new ServerStream.Origin(caller.get(), currentThread()));
      stream.start(
          () -> {
            streams.add(stream);
            connection.onStreamOpened();
          },
          () -> {
            streams.remove(stream);
            connection.onStreamClosed();
          });
      return stream;
    };
  }

  /** A header in another scheme is passed on whole, so that it fails as an unknown token. */
  private static String tokenIn(Metadata headers) {
    String header = Optional.ofNullable(headers.get(AUTHORIZATION)).orElse("");
    return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : header;
  }

  private GatewayThread currentThread() {
    return gateway.threads().stream()
        .filter(thread -> thread.eventLoop().inEventLoop())
        .findAny()
        .orElseThrow();
  }

  /** Workers get a few seconds to finish their batches and hand back their slices. */
  @Override
  public void close() {
    server.shutdown();
    streams.forEach(stream -> stream.loop.execute(stream::drain));
    try {
      server.awaitTermination(DRAIN_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
  }

  /** Deals connections out to the gateway's threads, and starts none of its own. */
  private static final class GatewayLoops extends MultithreadEventLoopGroup {
    GatewayLoops(List<GatewayThread> threads) {
      super(threads.size(), (Executor) Runnable::run, threads.iterator());
    }

    @Override
    protected EventLoop newChild(Executor unused, Object... arguments) {
      return ((GatewayThread) ((Iterator<?>) arguments[0]).next()).eventLoop();
    }
  }
}
