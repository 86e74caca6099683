package dev.braid.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;

/** Netty's contexts for one reading of a folder. No session of one resumes in the next. */
final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";

  final List<Pem> files;
  final Credentials credentials;
  final SslContext dialling;

  /** One for each port. */
  private final Map<ApplicationProtocolConfig, SslContext> accepting = new ConcurrentHashMap<>();

  /** Null unless these are a node's. */
  X509Certificate firstToExpire;

  TlsContexts(List<Pem> files) {
    this.files = files;
    this.credentials = new Credentials(files);
    SslContextBuilder builder = SslContextBuilder.forClient();
    if (credentials.key != null) {
      builder.keyManager(credentials.key, credentials.chain);
    }
    dialling = build(builder.endpointIdentificationAlgorithm("HTTPS"));
  }

  SslContext accepting(ApplicationProtocolConfig alpn) {
    return accepting.computeIfAbsent(
        alpn,
        it ->
            build(
                SslContextBuilder.forServer(credentials.key, credentials.chain)
                    .clientAuth(ClientAuth.OPTIONAL)
                    .applicationProtocolConfig(it)));
  }

  private SslContext build(SslContextBuilder builder) {
    try {
      return builder.trustManager(credentials.authorities).protocols(PROTOCOL).build();
    } catch (SSLException e) {
      throw unusable(e);
    }
  }

  /** Throws unless two nodes at this host could shake hands. It tries, in memory. */
  void requireServes(String host) {
    ByteBufAllocator buffers = ByteBufAllocator.DEFAULT;
    var client = new EmbeddedChannel(dialling.newHandler(buffers, host, 0));
    var server =
        new EmbeddedChannel(accepting(ApplicationProtocolConfig.DISABLED).newHandler(buffers));
    try {
      while (!client.outboundMessages().isEmpty()) {
        pass(client, server);
        pass(server, client);
      }
      firstToExpire = credentials.firstToExpire();
    } catch (GeneralSecurityException | RuntimeException e) {
      throw unusable(e);
    } finally {
      for (EmbeddedChannel end : List.of(client, server)) {
        var unused = end.close();
        end.releaseOutbound();
      }
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }

  private IllegalArgumentException unusable(Exception e) {
    Throwable cause = e;
    while (cause.getCause() != null && !(cause instanceof GeneralSecurityException)) {
      cause = cause.getCause();
    }
    return new IllegalArgumentException(
        "the credentials in "
            + files.get(0).file().getParent()
            + " are unusable: "
            + cause.getMessage(),
        e);
  }
}
