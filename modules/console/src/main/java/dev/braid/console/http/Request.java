package dev.braid.console.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;

/** What was asked. A path or a parameter that is malformed throws an illegal argument. */
public final class Request {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  private static final Pattern PROBE = Pattern.compile("/(health|ready)/?");
  private static final Set<HttpMethod> PROBING =
      Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

  private final HttpRequest head;
  private final QueryStringDecoder target;
  private final SSLSession session;
  private final boolean onLoopback;

  Request(HttpRequest head, SSLSession session, boolean onLoopback) {
    this.head = head;
    this.target = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(head.uri());
    this.session = session;
    this.onLoopback = onLoopback;
  }

  public boolean isGet() {
    return head.method().equals(HttpMethod.GET);
  }

  /** Balancers ask by any of three methods, under any host's name or none. */
  public boolean isProbe() {
    return PROBING.contains(head.method()) && PROBE.matcher(target.rawPath()).matches();
  }

  public String path() {
    return target.path();
  }

  public String parameter(String name) {
    List<String> values = target.parameters().get(name);
    if (values == null) {
      throw new IllegalArgumentException("'" + name + "' is missing");
    }
    return values.getFirst();
  }

  public String parameterOrEmpty(String name) {
    return target.parameters().containsKey(name) ? parameter(name) : "";
  }

  /** Null without TLS. */
  public SSLSession session() {
    return session;
  }

  /** Null if there is no such header. */
  public String authorization() {
    return head.headers().get(HttpHeaderNames.AUTHORIZATION);
  }

  /** Without TLS, a web site can point its own name at 127.0.0.1 and read what is there. */
  public boolean isRebound() {
    return session == null
        && onLoopback
        && !LOOPBACK_HOST.matcher(head.headers().get(HttpHeaderNames.HOST, "")).matches();
  }
}
