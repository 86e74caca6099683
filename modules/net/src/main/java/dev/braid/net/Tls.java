package dev.braid.net;

import dev.braid.api.Address;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 from a folder of PEM files: by BoringSSL where that loads, and by the JDK elsewhere. */
public final class Tls {
  /** The only certificate authorities to trust. */
  public static final String AUTHORITY = "ca.crt";

  /** With {@link #KEY}, this end's identity. A client that has a token needs neither. */
  public static final String CERTIFICATE = "tls.crt";

  public static final String KEY = "tls.key";

  /** What a client may authenticate with, in place of a certificate. */
  public static final String TOKEN = "token";

  private static final String PROTOCOL = "TLSv1.3";
  private static final ApplicationProtocolConfig HTTP_2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          "h2");

  private final Path folder;
  private volatile SslContext dialling;

  /** Null until a server asks for it. */
  private volatile @Nullable SslContext accepting;

  private volatile @Nullable SslContext acceptingHttp2;

  private Tls(Path folder) throws SSLException {
    this.folder = folder;
    dialling = newDiallingContext();
  }

  /**
   * Rereads the files, for connections that are made from now on. If they are unusable, it throws
   * {@link IllegalArgumentException} and changes nothing.
   */
  public synchronized void reload() {
    try {
      SslContext newDialling = newDiallingContext();
      accepting = accepting == null ? null : newAcceptingContext(null);
      acceptingHttp2 = acceptingHttp2 == null ? null : newAcceptingContext(HTTP_2);
      dialling = newDialling;
    } catch (SSLException e) {
      throw unusable(folder, e);
    }
  }

  private SslContext newDiallingContext() throws SSLException {
    SslContextBuilder builder = SslContextBuilder.forClient().trustManager(file(AUTHORITY));
    if (Files.exists(folder.resolve(CERTIFICATE))) {
      builder.keyManager(file(CERTIFICATE), file(KEY));
    }
    return builder.protocols(PROTOCOL).endpointIdentificationAlgorithm("HTTPS").build();
  }

  /** Throws {@link IllegalArgumentException} if a file is missing or unusable. */
  public static Tls read(Path folder) {
    try {
      return new Tls(folder);
    } catch (SSLException e) {
      throw unusable(folder, e);
    }
  }

  /** This end's own certificate. */
  public X509Certificate certificate() {
    try (InputStream in = Files.newInputStream(file(CERTIFICATE).toPath())) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (IOException | CertificateException e) {
      throw unusable(folder, e);
    }
  }

  /**
   * The name that the other end has proved by a certificate that is valid now. TLS checks the dates
   * only in a full handshake, and not when a session is resumed.
   */
  public static Optional<String> peerName(SSLSession session) {
    try {
      Certificate[] chain = session.getPeerCertificates();
      for (Certificate certificate : chain) {
        ((X509Certificate) certificate).checkValidity();
      }
      return nameIn((X509Certificate) chain[0]);
    } catch (SSLPeerUnverifiedException | CertificateException noneOrExpired) {
      return Optional.empty();
    }
  }

  /** The subject's common name, if it has exactly one. */
  public static Optional<String> nameIn(X509Certificate certificate) {
    try {
      List<Rdn> names =
          new LdapName(certificate.getSubjectX500Principal().getName())
              .getRdns().stream().filter(part -> part.getType().equals("CN")).toList();
      return names.size() == 1 && names.get(0).getValue() instanceof String name
          ? Optional.of(name)
          : Optional.empty();
    } catch (InvalidNameException e) {
      return Optional.empty();
    }
  }

  static Optional<String> peerName(Channel socket) {
    return Optional.ofNullable(socket.pipeline().get(SslHandler.class))
        .flatMap(handler -> peerName(handler.engine().getSession()));
  }

  SslHandler dial(Address address) {
    return dialling.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port());
  }

  /** For a server, which must ask again for each connection. Client certificates are optional. */
  public SslContext accepting() {
    if (accepting == null) {
      synchronized (this) {
        accepting = accepting == null ? newAcceptingContext(null) : accepting;
      }
    }
    return accepting;
  }

  /** Like {@link #accepting}, but offering HTTP/2 by ALPN. */
  public synchronized SslContext acceptingHttp2() {
    if (acceptingHttp2 == null) {
      acceptingHttp2 = newAcceptingContext(HTTP_2);
    }
    return acceptingHttp2;
  }

  private SslContext newAcceptingContext(@Nullable ApplicationProtocolConfig alpn) {
    try {
      return SslContextBuilder.forServer(file(CERTIFICATE), file(KEY))
          .trustManager(file(AUTHORITY))
          .clientAuth(ClientAuth.OPTIONAL)
          .applicationProtocolConfig(alpn)
          .protocols(PROTOCOL)
          .build();
    } catch (SSLException e) {
      throw unusable(folder, e);
    }
  }

  private File file(String name) {
    Path file = folder.resolve(name);
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException("cannot read " + file);
    }
    return file.toFile();
  }

  private static IllegalArgumentException unusable(Path folder, Exception e) {
    return new IllegalArgumentException(
        "the credentials in " + folder + " are unusable: " + e.getMessage(), e);
  }
}
