package dev.braid.protocol.model;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Where a node listens. */
public record Address(String host, int port) {
  /** A host has no space, quote or separator, so a list that lacks its commas is no address. */
  private static final Pattern FORM = Pattern.compile("\\s*[^\\s\\h,;/\"']*\\s*:\\s*\\d{1,5}\\s*");

  private static final Pattern NAME = Pattern.compile("([\\w-]{1,63}\\.){0,126}[\\w-]{1,63}\\.?");
  private static final Pattern IPV6 =
      Pattern.compile("\\p{XDigit}{0,4}(:\\p{XDigit}{0,4}){2,8}(\\.\\d{1,3}){0,3}(%[\\w.-]+)?");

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
        requireHost(text.substring(0, colon).strip()),
        Integer.parseInt(text.substring(colon + 1).strip()));
  }

  /** Throws unless it is a host name or an IP address. IPv6 may be in brackets. */
  public static String requireHost(String host) {
    if (!NAME.matcher(host).matches() && !IPV6.matcher(bare(host)).matches()) {
      throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
    }
    return host;
  }

  /** Its host, without the brackets that an IPv6 address may have. */
  public String bareHost() {
    return bare(host);
  }

  public static String bare(String host) {
    return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
  }

  /** As a URL has it, where an IPv6 address needs its brackets. */
  public String inUrl() {
    return (host.contains(":") ? "[" + bareHost() + "]" : host) + ":" + port;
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
