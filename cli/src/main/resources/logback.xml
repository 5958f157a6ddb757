<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{ISO8601} %level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <include resource="logback-levels.xml"/>
</configuration>
