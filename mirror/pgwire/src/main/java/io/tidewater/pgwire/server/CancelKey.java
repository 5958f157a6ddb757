package io.tidewater.pgwire.server;

/** What a client is told when it logs in, and presents to cancel that session's statement. */
public record CancelKey(int processId, int secret) {}
