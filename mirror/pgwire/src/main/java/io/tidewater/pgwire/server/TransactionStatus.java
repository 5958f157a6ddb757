package io.tidewater.pgwire.server;

/** What a client is told of its transaction whenever the server is ready for it. */
public enum TransactionStatus {
    IMPLICIT('I'),
    BLOCK('T'),
    FAILED('E');

    final char code;

    TransactionStatus(char code) {
        this.code = code;
    }
}
