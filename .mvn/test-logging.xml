<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${tidewater.ratis.log:-OFF}"/>
  <root level="${tidewater.log:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
