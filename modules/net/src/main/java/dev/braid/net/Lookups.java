package dev.braid.net;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Looks up host names, which blocks, off the loops. A name takes one thread however many wait for
 * it, so names that go unanswered hold up no others.
 */
final class Lookups {
  /** More than the nodes of a zone, whose names may all go unanswered together. */
  private static final int THREADS = 128;

  private static final int WAITING_NAMES = 32_768;
  private static final Executor POOL = pool();
  private static final Map<String, CompletableFuture<List<InetAddress>>> UNDER_WAY =
      new ConcurrentHashMap<>();

  private Lookups() {}

  static CompletableFuture<List<InetAddress>> of(String host) {
    CompletableFuture<List<InetAddress>> found = new CompletableFuture<>();
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      lookUp(host, found);
      return found;
    }
    CompletableFuture<List<InetAddress>> earlier = UNDER_WAY.putIfAbsent(host, found);
    if (earlier != null) {
      return earlier;
    }
    var unused = found.whenComplete((address, failure) -> UNDER_WAY.remove(host));
    try {
      POOL.execute(() -> lookUp(host, found));
    } catch (RejectedExecutionException tooMany) {
      found.completeExceptionally(tooMany);
    }
    return found;
  }

  private static void lookUp(String host, CompletableFuture<List<InetAddress>> found) {
    try {
      found.complete(List.of(InetAddress.getAllByName(host)));
    } catch (UnknownHostException | RuntimeException e) {
      found.completeExceptionally(e);
    }
  }

  private static Executor pool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(WAITING_NAMES),
            new DefaultThreadFactory("braid-lookup", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
