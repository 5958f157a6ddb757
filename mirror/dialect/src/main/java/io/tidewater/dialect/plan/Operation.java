package io.tidewater.dialect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that the engine can compute: by its own SQL, by calling back into Java, or either way. One with a Java body
 * can also be computed before the query runs. An operation is immutable and equal only to itself.
 */
public final class Operation {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$[0-9*T]");

    /** Writes the SQL for a call, given a way to write each argument. */
    public interface Syntax {
        String write(Call call, IntFunction<String> argument);
    }

    public interface Body {
        @Nullable
        Object apply(Arguments arguments);
    }

    /** The arguments of a body. Those of a lenient operation are computed when they are asked for. */
    public record Arguments(int size, IntFunction<@Nullable Object> source) {
        public @Nullable Object get(int index) {
            return source.apply(index);
        }

        public Object value(int index) {
            return Objects.requireNonNull(get(index));
        }

        public long whole(int index) {
            return (Long) value(index);
        }

        public Number number(int index) {
            return (Number) value(index);
        }

        public String text(int index) {
            return (String) value(index);
        }

        /** A text, in UTF-8. */
        public byte[] bytes(int index) {
            return text(index).getBytes(UTF_8);
        }

        public List<?> list(int index) {
            return (List<?>) value(index);
        }

        public List<@Nullable Object> all() {
            return IntStream.range(0, size).mapToObj(source).toList();
        }
    }

    public enum Trait {
        /** The body sees null arguments, rather than giving null for them. */
        LENIENT,
        /** Some arguments must not be computed for some rows. */
        CONDITIONAL,
        VOLATILE,
        /** Only the executor runs the body. The call is never replaced by its value, since later stages look into it. */
        LATE,
        /** The engine knows the body as a function of this operation's name. */
        EXPORTED
    }

    private final String name;
    private final @Nullable Syntax syntax;
    private final List<Integer> repeatedArguments;
    private final @Nullable Body body;
    private final Set<Trait> traits;
    private final @Nullable Drift drift;

    private Operation(
            String name,
            @Nullable Syntax syntax,
            List<Integer> repeatedArguments,
            @Nullable Body body,
            Set<Trait> traits,
            @Nullable Drift drift) {
        this.name = name;
        this.syntax = syntax;
        this.repeatedArguments = repeatedArguments;
        this.body = body;
        this.traits = traits;
        this.drift = drift;
    }

    public static Operation of(String name, @Nullable Syntax syntax) {
        return new Operation(name, syntax, List.of(), null, Set.of(), null);
    }

    /** In the template, {@code $0} is the first argument, {@code $*} all of them and {@code $T} the result's type. */
    public static Operation sql(String name, String template) {
        Syntax syntax = (call, argument) -> PLACEHOLDER
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(
                        switch (match.group()) {
                            case "$T" -> call.type().engineName();
                            case "$*" -> join(call, argument, 0, ", ");
                            default -> argument.apply(match.group().charAt(1) - '0');
                        }));
        List<Integer> repeated = IntStream.range(0, 10)
                .filter(i -> template.indexOf("$" + i) != template.lastIndexOf("$" + i))
                .boxed()
                .toList();
        return new Operation(name, syntax, repeated, null, Set.of(), null);
    }

    static String join(Call call, IntFunction<String> argument, int first, String separator) {
        return IntStream.range(first, call.children().size()).mapToObj(argument).collect(Collectors.joining(separator));
    }

    public Operation computedBy(Body java) {
        return new Operation(name, syntax, repeatedArguments, java, traits, drift);
    }

    public Operation with(Trait... more) {
        Set<Trait> all = Stream.concat(traits.stream(), Arrays.stream(more)).collect(Collectors.toUnmodifiableSet());
        return new Operation(name, syntax, repeatedArguments, body, all, drift);
    }

    public Operation drifting(Drift from) {
        return new Operation(name, syntax, repeatedArguments, body, traits, from);
    }

    public String name() {
        return name;
    }

    public @Nullable Syntax syntax() {
        return syntax;
    }

    /** The arguments that the SQL writes more than once. */
    public List<Integer> repeatedArguments() {
        return repeatedArguments;
    }

    public Body body() {
        return Objects.requireNonNull(body);
    }

    public boolean hasBody() {
        return body != null;
    }

    /** Whether the body may be run at any time, even before the query is. */
    public boolean canCompute() {
        return hasBody() && !isVolatile() && !has(Trait.LATE);
    }

    public boolean has(Trait trait) {
        return traits.contains(trait);
    }

    public boolean isVolatile() {
        return has(Trait.VOLATILE);
    }

    /** How far the result can lie from the first argument, or null if that is not bounded. */
    public @Nullable Drift drift() {
        return drift;
    }
}
