package dev.braid.gateway.grpc;

import dev.braid.net.Tls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** gRPC takes one context for good. This gives each connection the node's latest certificate. */
final class ReloadingSslContext extends SslContext {
  private final Tls tls;

  ReloadingSslContext(Tls tls) {
    this.tls = tls;
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return tls.acceptingHttp2().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // Netty has no other way to ask.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return tls.acceptingHttp2().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return tls.acceptingHttp2().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    return tls.acceptingHttp2().newEngine(allocator, host, port);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return tls.acceptingHttp2().sessionContext();
  }
}
