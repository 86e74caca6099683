<configuration>
  <appender name="err" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>[%thread] %level %logger - %message%n</pattern></encoder>
  </appender>
  <root level="${braid.log:-info}"><appender-ref ref="err"/></root>
</configuration>
