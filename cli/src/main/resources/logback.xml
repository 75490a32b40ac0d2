<?xml version="1.0" encoding="UTF-8"?>
<!-- One JSON object a line on standard error, so that standard output carries only a command's result. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withMarkers>false</withMarkers>
      <withMessage>false</withMessage>
      <withArguments>false</withArguments>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <appender name="queue" class="dev.troth.cli.common.NonBlockingAppender">
    <queueSize>4096</queueSize>
    <maxFlushTime>2000</maxFlushTime>
    <filter class="dev.troth.cli.common.RepeatedWarningFilter"/>
    <appender-ref ref="stderr"/>
  </appender>
  <shutdownHook class="dev.troth.cli.common.LogShutdownHook"/>
  <logger name="dev.troth" level="${TROTH_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="queue"/>
  </root>
</configuration>
