package dev.braid.console;

import dev.braid.net.Tls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.SocketFactory;

/** The JDK's TLS, with a folder of credentials. */
final class Sockets {
  private Sockets() {}

  static SocketFactory of(Path credentials) throws IOException {
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credentials.resolve(Tls.AUTHORITY).toFile());
    if (Files.exists(credentials.resolve(Tls.KEY))) {
      tls.keyManager(
          credentials.resolve(Tls.CERTIFICATE).toFile(), credentials.resolve(Tls.KEY).toFile());
    }
    return ((JdkSslContext) tls.build()).context().getSocketFactory();
  }
}
