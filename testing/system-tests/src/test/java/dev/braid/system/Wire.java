package dev.braid.system;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.AcksReader;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A bare socket to a node, for saying what no client would. */
final class Wire implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;

  Wire(Address node) throws IOException {
    this(new Socket(node.host(), node.port()));
  }

  Wire(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) Wait.LIMIT.toMillis());
    in = new DataInputStream(socket.getInputStream());
  }

  /** Returns the node's clock. */
  long greet() throws IOException {
    send(new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
    return ((Reply.Welcome) next()).wallMillis();
  }

  /** In the format that every release reads, if the request fits it. */
  void send(Request request) throws IOException {
    boolean isOld = Request.CODEC.fits(request, Format.FIRST_ROLLING);
    frame(Request.CODEC.encode(request, isOld ? Format.FIRST_ROLLING : Format.CURRENT));
  }

  void frame(byte[] bytes) throws IOException {
    claim(bytes.length, bytes);
  }

  /** A frame whose length need not be true. */
  void claim(int length, byte[] bytes) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(4 + bytes.length).putInt(length).put(bytes).array());
  }

  Reply next() throws IOException {
    return Reply.CODEC.decode(nextFrame());
  }

  byte[] nextFrame() throws IOException {
    return in.readNBytes(in.readInt());
  }

  /** How many answers a reply holds: a refusal is one, and so is each row of acknowledgements. */
  static int answersIn(Reply reply) {
    int answers = reply instanceof Reply.Refused ? 1 : 0;
    if (reply instanceof Reply.Acks acks) {
      for (AcksReader row = acks.reader(); row.next(); ) {
        answers++;
      }
    }
    return answers;
  }

  boolean isClosedByTheNode() throws IOException {
    return in.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
