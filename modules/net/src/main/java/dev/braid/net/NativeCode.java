package dev.braid.net;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Netty's native libraries. Without them a node works, but takes more CPU. */
public final class NativeCode {
  private static final Logger LOG = LoggerFactory.getLogger(NativeCode.class);

  private NativeCode() {}

  public static void warnIfMissing(boolean usesTls) {
    warn("epoll", Epoll.unavailabilityCause());
    if (usesTls) {
      warn("BoringSSL", OpenSsl.unavailabilityCause());
    }
  }

  private static void warn(String library, Throwable cause) {
    if (cause != null) {
      LOG.warn(
          "the native code for {} did not load, so this node is slower. It needs Linux with glibc,"
              + " and a java.io.tmpdir that is not noexec: {}",
          library,
          cause.toString());
    }
  }
}
