package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Carries PostgreSQL's errors through the engine, which keeps only a message, and translates the engine's own. */
public final class EngineErrors {
    private static final Pattern CARRIED = Pattern.compile("\\[pg (\\w{5})] (.*?) \\[end]", Pattern.DOTALL);

    /** How the engine's messages begin, or what they contain, with the error that each means. The first match counts. */
    private static final List<Rule> RULES = List.of(
            new Rule(
                    "More than one row returned",
                    SqlState.CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"),
            new Rule(
                    "Could not convert \\w+ to Microseconds",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    Intervals.tooLong().getMessage()),
            new Rule(
                    "Overflow in (?:HUGEINT|\\w+ of (?:DECIMAL|INT128))|(?:Out of Range|Conversion) Error: .*(?:to|type) DECIMAL\\(38",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    ValueRange.tooManyDigits().getMessage()),
            new Rule(
                    "(?:Out of Range|Conversion|Invalid Input) Error: .*(?i:date|timestamp|interval)",
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "date/time value out of range"),
            new Rule(
                    "(?:Out of Range|Conversion) Error: .*DECIMAL\\(",
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric field overflow"),
            new Rule(
                    "Invalid RANGE|Window .* cannot be NULL",
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid preceding or following size in window function"),
            new Rule("Out of Range Error|Conversion Error", SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range"),
            new Rule(
                    "Like pattern must not end",
                    SqlState.INVALID_ESCAPE_SEQUENCE,
                    "LIKE pattern must not end with escape character"),
            new Rule("Out of Memory Error", SqlState.OUT_OF_MEMORY, "out of memory"),
            new Rule("INTERRUPT Error", SqlState.QUERY_CANCELED, "canceling statement"),
            new Rule("Max expression depth", SqlState.STATEMENT_TOO_COMPLEX, "the query is nested too deeply"),
            new Rule(
                    "Binder Error|Not implemented Error|Parser Error: .* not supported",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "this form of query is not supported"),
            new Rule("Invalid Input Error", SqlState.INVALID_PARAMETER_VALUE, ""));

    /** An empty message keeps the engine's. */
    private record Rule(String pattern, SqlState state, String message) {}

    private EngineErrors() {}

    /** The message by which an error passes through the engine. */
    public static String carry(PgException error) {
        return "[pg " + error.state().code() + "] " + error.getMessage() + " [end]";
    }

    /** The engine's SQL that raises the error. */
    public static String raise(PgException error) {
        return "error(" + Quoting.literal(carry(error)) + ")";
    }

    public static SqlState state(String code) {
        return Arrays.stream(SqlState.values())
                .filter(state -> state.code().equals(code))
                .findFirst()
                .orElse(SqlState.INTERNAL_ERROR);
    }

    public static PgException translate(String message) {
        // What follows is an excerpt of the translated SQL, which means nothing to the user and may itself raise
        // errors.
        String cause = message.split("\\n\\s*LINE \\d+:", 2)[0].strip();
        Matcher carried = CARRIED.matcher(cause);
        if (carried.find()) {
            return new PgException(state(carried.group(1)), carried.group(2));
        }
        return RULES.stream()
                .filter(rule -> Pattern.compile(rule.pattern).matcher(cause).find())
                .findFirst()
                .map(rule -> rule.message.isEmpty()
                        ? new PgException(rule.state, cause)
                        : new PgException(rule.state, rule.message).withDetail(cause))
                .orElseGet(() -> new PgException(SqlState.INTERNAL_ERROR, cause));
    }
}
