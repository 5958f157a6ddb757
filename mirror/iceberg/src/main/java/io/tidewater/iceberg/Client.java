package io.tidewater.iceberg;

/** One opened catalog. */
sealed interface Client {
    String name();

    record Moving(String name, Connection connection) implements Client {}

    /** It stays at the version that was the newest when it opened the catalog. */
    record Fixed(String name, long version) implements Client {}
}
