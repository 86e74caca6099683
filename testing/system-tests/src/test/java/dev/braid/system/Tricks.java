package dev.braid.system;

import dev.braid.net.Tls;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.Request;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** An attacker's TLS, which is the JDK's and not the client library's. */
final class Tricks {
  private Tricks() {}

  /** Trusts the folder's authority, and shows its certificate if it has one. */
  static SSLContext context(Path folder) {
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(folder.resolve(Tls.AUTHORITY).toFile());
    if (Files.exists(folder.resolve(Tls.CERTIFICATE))) {
      tls.keyManager(folder.resolve(Tls.CERTIFICATE).toFile(), folder.resolve(Tls.KEY).toFile());
    }
    try {
      return ((JdkSslContext) tls.build()).context();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  static Wire dial(Address node, SSLContext context) throws IOException {
    return new Wire(context.getSocketFactory().createSocket(node.host(), node.port()));
  }

  static Request.Hello hello(int node, String token) {
    return new Request.Hello(Limits.PROTOCOL_VERSION, node, 0, token);
  }

  static String tokenIn(Path folder) throws IOException {
    return Files.readString(folder.resolve("token")).strip();
  }
}
