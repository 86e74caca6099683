import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;

/** Spring's listener, in two threads: SERVERS TOPIC GROUP FILE. */
@EnableKafka
@Configuration(proxyBeanMethods = false)
public class SpringMember {
  private final Lines lines = new Lines(System.getProperty("file"));

  @Bean
  ConcurrentKafkaListenerContainerFactory<byte[], byte[]> kafkaListenerContainerFactory() {
    Map<String, Object> settings = new HashMap<>(Lines.TIMEOUTS);
    settings.put("bootstrap.servers", System.getProperty("servers"));
    settings.put("auto.offset.reset", "earliest");
    var factory = new ConcurrentKafkaListenerContainerFactory<byte[], byte[]>();
    factory.setConsumerFactory(
        new DefaultKafkaConsumerFactory<>(
            settings, ByteArrayDeserializer::new, ByteArrayDeserializer::new));
    return factory;
  }

  @KafkaListener(topics = "${topic}", groupId = "${group}", concurrency = "2")
  void listen(ConsumerRecord<byte[], byte[]> record) {
    lines.add(record);
  }

  public static void main(String[] args) {
    System.getProperties()
        .putAll(Map.of("servers", args[0], "topic", args[1], "group", args[2], "file", args[3]));
    new AnnotationConfigApplicationContext(SpringMember.class);
  }
}
