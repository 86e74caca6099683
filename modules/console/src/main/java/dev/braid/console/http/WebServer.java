package dev.braid.console.http;

import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The HTTP server. It has threads of its own, so no request can hold up a message. They all start
 * with it, since the machine may have none to give when a request comes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
public final class WebServer implements AutoCloseable {
  private static final int BACKLOG = 4_096;

  /** More than the console gives to slow requests, so that probes always find some. */
  private static final int ANSWERING_THREADS = 24;

  /** More than there are connections, each of which has one request at a time. */
  private static final int WAITING_REQUESTS = 1_024;

  /** Only accepts, so that the kernel's queue drains however slow the handshakes are. */
  private final EventLoopGroup acceptThread = newThread("braid-http-accept");

  private final EventLoopGroup sockets = newThread("braid-http");
  private final Seating seating = new Seating(sockets);

  private final ThreadPoolExecutor answers =
      new ThreadPoolExecutor(
          ANSWERING_THREADS,
          ANSWERING_THREADS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING_REQUESTS),
          Thread.ofPlatform().name("braid-http-answer-", 0).daemon().factory());

  private WebServer() {
    answers.prestartAllCoreThreads();
    sockets.execute(() -> {}); // Its first task starts its thread.
  }

  public static WebServer start(Address address, Optional<Tls> tls, Site site) throws IOException {
    InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
    boolean onLoopback = !local.isUnresolved() && local.getAddress().isLoopbackAddress();
    WebServer server = new WebServer();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(server.acceptThread, server.sockets)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .handler(server.new SlotFinder())
            .childHandler(server.new Pipeline(tls.map(Tls::accepting), site, onLoopback))
            .bind(local);
    if (!bound.awaitUninterruptibly().isSuccess()) {
      server.close();
      throw new IOException(bound.cause().toString(), bound.cause());
    }
    return server;
  }

  private static EventLoopGroup newThread(String name) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  @Override
  public void close() {
    acceptThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    answers.shutdown();
  }

  /** Finds each new socket a slot, before it has cost any more than its file. */
  private final class SlotFinder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel socket = (Channel) message;
      if (seating.seatStranger(socket)) {
        context.fireChannelRead(socket);
        socket.closeFuture().addListener(_ -> seating.leave(socket));
      } else {
        socket.unsafe().closeForcibly();
      }
    }
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    private final Optional<SslContext> tls;
    private final Site site;
    private final boolean onLoopback;

    Pipeline(Optional<SslContext> tls, Site site, boolean onLoopback) {
      this.tls = tls;
      this.site = site;
      this.onLoopback = onLoopback;
    }

    @Override
    protected void initChannel(Channel socket) {
      tls.ifPresent(it -> socket.pipeline().addLast(it.newHandler(socket.alloc())));
      new Visit(site, seating, answers, onLoopback).attachTo(socket);
    }
  }
}
