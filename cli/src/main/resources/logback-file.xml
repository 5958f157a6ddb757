<configuration>
  <appender name="out" class="ch.qos.logback.core.rolling.RollingFileAppender">
    <file>${tidewater.log_file}</file>
    <rollingPolicy class="ch.qos.logback.core.rolling.FixedWindowRollingPolicy">
      <fileNamePattern>${tidewater.log_file}.%i</fileNamePattern>
      <maxIndex>2</maxIndex>
    </rollingPolicy>
    <triggeringPolicy class="ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy">
      <maxFileSize>20MB</maxFileSize>
    </triggeringPolicy>
    <encoder>
      <pattern>%d{ISO8601} %level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <include resource="logback-levels.xml"/>
</configuration>
