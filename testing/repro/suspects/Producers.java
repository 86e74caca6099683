import dev.braid.client.*;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.*;
import dev.braid.protocol.wire.*;
import java.io.*;
import java.net.Socket;
import java.util.*;

/**
 * As ManyTopicsOfProducersIT: well-formed appends of ever new producers. Arguments: a log, its
 * leader's host, seconds.
 */
public class Producers {
  public static void main(String[] args) throws Exception {
    List<LaneInfo> lanes;
    try (Braid braid = Braid.connect(args[1] + ":7400")) {
      lanes =
          braid.admin().cluster().lanes().stream()
              .filter(it -> it.log() == Integer.parseInt(args[0]))
              .toList();
    }
    List<Message> messages = lanes.stream().map(Producers::messageIn).toList();
    Socket socket = new Socket(args[1], 7400);
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
              } catch (IOException ended) {
                System.exit(1);
              }
            });
    write(out, new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
    long began = System.currentTimeMillis();
    for (int i = 0; System.currentTimeMillis() - began < 1000L * Integer.parseInt(args[2]); i++) {
      LaneInfo lane = lanes.get(i % lanes.size());
      byte[] record = Records.encode(new MessageId(1 + i, 0), messages.get(i % lanes.size()));
      int digest = Records.digest(0, record, 0, record.length);
      write(
          out,
          Request.Appends.of(
              lane.topic(), lane.id(), 0, 0, digest, System.currentTimeMillis(), 0, false, record));
      if (i % 400 == 0) { // 40,000 a second.
        out.flush();
        Thread.sleep(Math.max(0, began + i / 40 - System.currentTimeMillis()));
      }
    }
  }

  static void write(DataOutputStream out, Request request) throws IOException {
    byte[] frame = Request.CODEC.encode(request);
    out.writeInt(frame.length);
    out.write(frame);
  }

  static Message messageIn(LaneInfo lane) {
    for (int key = 0; ; key++) {
      Message message = Message.of("m" + key, "o", new byte[1]);
      byte[] record = Records.encode(new MessageId(1, 0), message);
      if (lane.range().contains(Records.position(record, 0, record.length))) return message;
    }
  }
}
