package dev.braid.gateway.kafka;

import java.util.Map;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Stops its whole process at the worst moment: within its first send, when no lease is checked
 * again. The file that the setting {@code mark} names is then created.
 */
public final class Freezer implements ProducerInterceptor<byte[], byte[]> {
  private static final String SCRIPT =
      "kill -s STOP $0 && while ps -o state= -p $0 | grep -q '^[^TtZ]'; do :; done; touch \"$1\"";

  private String mark;
  private boolean hasFrozen;

  @Override
  public void configure(Map<String, ?> settings) {
    mark = (String) settings.get("mark");
  }

  @Override
  public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
    if (!hasFrozen) {
      String pid = Long.toString(ProcessHandle.current().pid());
      hasFrozen = Program.succeeds("sh", "-c", SCRIPT, pid, mark);
    }
    return record;
  }

  @Override
  public void close() {}
}
