package dev.braid.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Connects to whichever of a name's addresses answers first. As in RFC 8305, each has a head start
 * on the next. Their order is random, so that one which accepts and then hangs is not always met.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the promise.
final class AddressRace {
  private static final long HEAD_START_MILLIS = 250;

  private final Bootstrap sockets;
  private final EventLoop thread;
  private final List<InetAddress> addresses;
  private final int port;
  private final Promise<Channel> winner;
  private final List<Channel> begun = new ArrayList<>();
  private int failed;

  private AddressRace(Bootstrap sockets, EventLoop thread, List<InetAddress> addresses, int port) {
    this.sockets = sockets;
    this.thread = thread;
    this.addresses = new ArrayList<>(addresses);
    this.port = port;
    this.winner = thread.newPromise();
    Collections.shuffle(this.addresses);
  }

  /** On that thread. Cancelling the result ends every attempt. */
  static Future<Channel> start(
      Bootstrap sockets, EventLoop thread, List<InetAddress> addresses, int port) {
    AddressRace race = new AddressRace(sockets, thread, addresses, port);
    race.winner.addListener(over -> race.closeLosers());
    race.attempt(0);
    return race.winner;
  }

  private void attempt(int index) {
    if (winner.isDone() || index != begun.size() || index == addresses.size()) {
      return;
    }
    ChannelFuture dialled =
        sockets
            .clone()
            .handler(new ChannelInboundHandlerAdapter())
            .connect(addresses.get(index), port);
    begun.add(dialled.channel());
    if (index + 1 < addresses.size()) {
      thread.schedule(() -> attempt(index + 1), HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
    }
    dialled.addListener(
        done -> {
          if (done.isSuccess()) {
            dialled.channel().pipeline().removeFirst(); // A bootstrap must be given some handler.
            winner.trySuccess(dialled.channel());
          } else if (++failed == addresses.size()) {
            winner.tryFailure(done.cause());
          } else {
            attempt(begun.size());
          }
        });
  }

  private void closeLosers() {
    for (Channel socket : begun) {
      if (socket != winner.getNow() && socket.isOpen()) {
        socket.close();
      }
    }
  }
}
