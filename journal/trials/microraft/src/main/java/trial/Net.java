package trial;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.*;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One TCP connection per peer, length-prefixed frames, one write per peer per loop iteration. No
 * reconnect.
 */
final class Net {
  interface Receiver {
    void receive(int from, ByteBuf frame);
  }

  private static final int CHUNK_BYTES = 64 << 10;
  private final SingleThreadEventLoop loop;
  private final int self;
  private final Channel[] peers = new Channel[3];
  private final ByteBuf[] gathered = new ByteBuf[3];
  private final CountDownLatch connected = new CountDownLatch(2);
  private boolean flushPending;
  private Receiver receiver;

  Net(SingleThreadEventLoop loop, int self) {
    this.loop = loop;
    this.self = self;
  }

  void connect(int basePort, Receiver receiver) throws InterruptedException {
    this.receiver = receiver;
    new ServerBootstrap()
        .group(loop)
        .channel(EpollServerSocketChannel.class)
        .childHandler(pipeline())
        .bind("127.0.0.1", basePort + self)
        .sync();
    for (int peer = 0; peer < self; peer++) dial(basePort + peer);
    connected.await();
  }

  boolean isConnected(int peer) {
    return peers[peer] != null && peers[peer].isActive();
  }

  void send(int peer, Consumer<ByteBuf> encoder) {
    if (!isConnected(peer)) return;
    if (gathered[peer] == null) gathered[peer] = ByteBufAllocator.DEFAULT.directBuffer(CHUNK_BYTES);
    ByteBuf out = gathered[peer];
    int start = out.writerIndex();
    encoder.accept(out.writeInt(0));
    out.setInt(start, out.writerIndex() - start - 4);
    if (out.writerIndex() > CHUNK_BYTES / 2) handOver(peer);
    if (!flushPending) {
      flushPending = true;
      loop.executeAfterEventLoopIteration(this::flush);
    }
  }

  private void handOver(int peer) {
    if (gathered[peer] != null) peers[peer].write(gathered[peer], peers[peer].voidPromise());
    gathered[peer] = null;
  }

  private void flush() {
    flushPending = false;
    for (int peer = 0; peer < 3; peer++) {
      if (peers[peer] == null) continue;
      handOver(peer);
      peers[peer].flush();
    }
  }

  private void dial(int port) {
    new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .handler(pipeline())
        .connect("127.0.0.1", port)
        .addListener(
            f -> {
              if (!f.isSuccess()) loop.schedule(() -> dial(port), 50, TimeUnit.MILLISECONDS);
            });
  }

  private ChannelHandler pipeline() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 65536, 1 << 20));
        channel
            .pipeline()
            .addLast(new LengthFieldBasedFrameDecoder(Integer.MAX_VALUE, 0, 4, 0, 4), new Link());
      }
    };
  }

  private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
    private int peer = -1;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(context.alloc().buffer().writeInt(1).writeByte(self));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (peer >= 0) {
        receiver.receive(peer, frame);
        return;
      }
      peer = frame.readByte();
      peers[peer] = context.channel();
      connected.countDown();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof java.io.IOException)) cause.printStackTrace();
      context.close();
    }
  }
}
