package dev.braid.shaded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Braid;
import dev.braid.protocol.wire.Request;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;

/** An application's class path has Netty 4.1, as it does under Spring Boot 3.5's BOM. */
@Timeout(120)
class ShadedClientIT {
  @Test
  void theShadedClientSpeaksToANode() throws Exception {
    assertThat(firstRequest(besideOlderNetty(shaded()))).isInstanceOf(Request.Hello.class);
  }

  @Test
  void thePlainClientCannot() throws IOException {
    ClassLoader plain =
        besideOlderNetty(classesOf("client"), classesOf("net"), classesOf("protocol"));

    assertThatThrownBy(() -> firstRequest(plain)).hasCauseInstanceOf(NoClassDefFoundError.class);
  }

  /** If they were not renamed with it, it would silently fall back on NIO and the JDK's TLS. */
  @Test
  void itsNativeLibrariesLoadWhereverThePlainOnesDo() throws Exception {
    ClassLoader loader = besideOlderNetty(shaded());
    for (Class<?> plain : List.of(Epoll.class, OpenSsl.class)) {
      Class<?> relocated = loader.loadClass("dev.braid.shaded." + plain.getName());
      assertThat(relocated.getMethod("isAvailable").invoke(null))
          .as(plain.getSimpleName())
          .isEqualTo(plain.getMethod("isAvailable").invoke(null));
    }
  }

  private static Request firstRequest(ClassLoader loader) throws Exception {
    Class<?> type = loader.loadClass(Braid.class.getName());
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        AutoCloseable braid =
            (AutoCloseable)
                type.getMethod("connect", String.class)
                    .invoke(null, "127.0.0.1:" + node.getLocalPort())) {
      type.getMethod("producer", String.class).invoke(braid, "payments");
      node.setSoTimeout(60_000);
      try (Socket client = node.accept()) {
        DataInputStream in = new DataInputStream(client.getInputStream());
        return Request.CODEC.decode(in.readNBytes(in.readInt()));
      }
    }
  }

  private static ClassLoader besideOlderNetty(URL... client) throws IOException {
    List<URL> path = new ArrayList<>(List.of(jarOf(Logger.class)));
    for (File jar : new File("target/older-netty").listFiles()) {
      path.add(jar.toURI().toURL());
    }
    path.addAll(List.of(client));
    return new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static URL shaded() throws IOException {
    return new File(System.getProperty("shaded")).toURI().toURL();
  }

  private static URL classesOf(String module) throws IOException {
    return new File("../" + module + "/target/classes").toURI().toURL();
  }

  private static URL jarOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
