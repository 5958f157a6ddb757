package io.tidewater.query.forward;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.Execution;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a run has taken from its session: parameters, clocks, and functions such as {@code current_setting}. On the session's node
 * it takes notes. On another it answers from those alone, and fails for anything else.
 */
final class RunInputs implements Execution {
    private record Call(String function, List<String> arguments) {}

    private final @Nullable Execution session;
    private final long transactionTime;
    private final long statementTime;
    private final Map<Integer, Optional<String>> parameters = new ConcurrentHashMap<>(4);
    private final Map<Call, Optional<String>> calls = new ConcurrentHashMap<>(2);

    RunInputs(Execution session) {
        this(session, session.transactionTime(), session.statementTime());
    }

    private RunInputs(@Nullable Execution session, long transactionTime, long statementTime) {
        this.session = session;
        this.transactionTime = transactionTime;
        this.statementTime = statementTime;
    }

    @Override
    public @Nullable String parameter(int index) {
        return take(parameters, index, from -> from.parameter(index));
    }

    @Override
    public long transactionTime() {
        return transactionTime;
    }

    @Override
    public long statementTime() {
        return statementTime;
    }

    @Override
    public @Nullable String call(String function, List<String> arguments) {
        return take(calls, new Call(function, arguments), from -> from.call(function, arguments));
    }

    private <K> @Nullable String take(
            Map<K, Optional<String>> notes, K key, Function<Execution, @Nullable String> ask) {
        if (session == null) {
            Optional<String> noted = notes.get(key);
            checkState(noted != null, "The asking node has not sent %s", key);
            return noted.orElse(null);
        }
        String value = ask.apply(session);
        notes.put(key, Optional.ofNullable(value));
        return value;
    }

    /** Whether it has called a function that does something, after which others may give a second value. */
    boolean hasActed() {
        for (Call call : calls.keySet()) {
            if (CatalogFunction.ACTING.contains(call.function)) {
                return true;
            }
        }
        return false;
    }

    long characters() {
        return characters(parameters) + characters(calls);
    }

    private static long characters(Map<?, Optional<String>> notes) {
        long characters = 0;
        for (Optional<String> value : notes.values()) {
            characters += value.orElse("").length();
        }
        return characters;
    }

    void writeTo(ByteOutput out) {
        out.writeLong(transactionTime);
        out.writeLong(statementTime);
        out.writeList(parameters.entrySet(), parameter -> {
            out.writeVarLong(parameter.getKey());
            write(out, parameter.getValue());
        });
        out.writeList(calls.entrySet(), call -> {
            out.writeString(call.getKey().function);
            out.writeList(call.getKey().arguments, out::writeString);
            write(out, call.getValue());
        });
    }

    static RunInputs readFrom(ByteInput in) {
        var inputs = new RunInputs(null, in.readLong(), in.readLong());
        for (int left = in.readVarInt(); left > 0; left--) {
            inputs.parameters.put(in.readVarInt(), read(in));
        }
        for (int left = in.readVarInt(); left > 0; left--) {
            inputs.calls.put(new Call(in.readString(), in.readList(in::readString)), read(in));
        }
        return inputs;
    }

    private static void write(ByteOutput out, Optional<String> value) {
        out.writeBoolean(value.isPresent());
        value.ifPresent(out::writeString);
    }

    private static Optional<String> read(ByteInput in) {
        return in.readBoolean() ? Optional.of(in.readString()) : Optional.empty();
    }
}
