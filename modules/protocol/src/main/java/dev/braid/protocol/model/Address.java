package dev.braid.protocol.model;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Where a node listens. */
public record Address(String host, int port) {
  /** A host has no space, quote or separator, so a list that lacks its commas is no address. */
  private static final Pattern FORM = Pattern.compile("\\s*[^\\s\\h,;/\"']*\\s*:\\s*\\d{1,5}\\s*");

  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException("'" + host + ":" + port + "' is not a host and port");
    }
  }

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (!FORM.matcher(text).matches()) {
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
