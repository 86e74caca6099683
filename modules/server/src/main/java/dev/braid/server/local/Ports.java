package dev.braid.server.local;

import static dev.braid.server.ServerSettings.HTTP_PORT_OFFSET;

import dev.braid.gateway.GatewayPort;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds ports for nodes on this machine, and keeps them from other clusters while a node is down.
 *
 * <p>A TCP port is reserved by binding the UDP port of the same number. That does not hinder the
 * node, every other process can see it, and it ends with this process, however that ends. On Linux
 * a TCP socket that never listens is bound to it too, or an outgoing connection could be given it.
 */
public final class Ports {
  static final String HOST = "127.0.0.1";

  private static final int FIRST = 10_000;

  /** Below the ports that kernels usually give to outgoing connections. */
  private static final int END = 32_000;

  private static final int TRIES = 1_000;
  private static final List<Closeable> RESERVED = new ArrayList<>();

  private Ports() {}

  /** Reserves a port, and the HTTP port that goes with it. */
  public static int reserve() {
    return reserve(1);
  }

  /** Reserves ports for several nodes in a row, and returns the first. */
  public static int reserve(int nodes) {
    return reserve(nodes, List.of(0, HTTP_PORT_OFFSET));
  }

  /** Reserves all the ports of a node with these settings, and returns its own. */
  static int reserveFor(Map<String, String> settings) {
    return reserve(1, offsetsOf(settings));
  }

  private static List<Integer> offsetsOf(Map<String, String> settings) {
    Stream<Integer> gateway =
        GatewayPort.ALL.stream()
            .filter(it -> settings.containsKey(it.setting()))
            .map(GatewayPort::portOffset);
    return Stream.concat(Stream.of(0, HTTP_PORT_OFFSET), gateway).toList();
  }

  private static synchronized int reserve(int nodes, List<Integer> risingOffsets) {
    return ThreadLocalRandom.current()
        .ints(TRIES, FIRST, END - risingOffsets.getLast() - nodes)
        .filter(first -> tryToReserve(first, nodes, risingOffsets))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no port is free"));
  }

  /** The first port from this one on that a node could listen on now. It is not reserved. */
  static int freeFrom(int first, Map<String, String> settings) {
    List<Integer> offsets = offsetsOf(settings);
    return IntStream.rangeClosed(first, 65_535 - offsets.getLast())
        .filter(port -> offsets.stream().allMatch(offset -> isFree(port + offset)))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no port is free"));
  }

  private static boolean tryToReserve(int first, int nodes, List<Integer> offsets) {
    List<Closeable> held = new ArrayList<>();
    for (int port = first; port < first + nodes; port++) {
      for (int offset : offsets) {
        if (!hold(port + offset, held)) {
          held.forEach(Ports::release);
          return false;
        }
      }
    }
    RESERVED.addAll(held);
    return true;
  }

  /** Reserves before it looks, since looking would get in the way of the port's owner. */
  private static boolean hold(int port, List<Closeable> held) {
    try {
      held.add(new DatagramSocket(port, InetAddress.ofLiteral(HOST)));
      if (System.getProperty("os.name").equals("Linux")) {
        Socket placeholder = new Socket();
        held.add(placeholder);
        placeholder.setReuseAddress(true);
        placeholder.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      }
      return isFree(port);
    } catch (IOException taken) {
      return false;
    }
  }

  private static void release(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
