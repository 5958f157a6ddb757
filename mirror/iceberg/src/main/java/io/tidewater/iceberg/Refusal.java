package io.tidewater.iceberg;

/** A request that gets an error, under the name that its protocol gives it. */
final class Refusal extends RuntimeException {
    final int status;
    final String type;

    Refusal(int status, String type, String message) {
        super(message);
        this.status = status;
        this.type = type;
    }
}
