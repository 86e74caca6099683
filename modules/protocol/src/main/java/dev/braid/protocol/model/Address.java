package dev.braid.protocol.model;

import java.util.Arrays;
import java.util.List;

/** Where a node listens. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException("'" + host + ":" + port + "' is not a host and port");
    }
  }

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0 || !text.substring(colon + 1).strip().matches("\\d{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not of the form host:port");
    }
    return new Address(
        text.substring(0, colon).strip(), Integer.parseInt(text.substring(colon + 1).strip()));
  }

  /** Parses addresses separated by commas. */
  public static List<Address> parseAll(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
