<included>
  <logger name="io.tidewater" level="${TIDEWATER_LOG:-INFO}"/>
  <logger name="org.apache.ratis" level="${TIDEWATER_RATIS_LOG:-ERROR}"/>
  <logger name="Statements" level="INFO"/>
  <root level="WARN">
    <appender-ref ref="out"/>
  </root>
</included>
