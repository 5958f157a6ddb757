package io.tidewater.query.warm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import java.io.ByteArrayOutputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One query that a node has answered, with all that another needs to run it in the same way.
 *
 * @param tenant the role and the application's own settings, which policies may read
 * @param nanos how long it took
 */
public record Sample(Login login, String sql, List<Parameter> parameters, Map<String, String> tenant, long nanos) {
    private static final List<String> SETTINGS = List.of("TimeZone", "DateStyle", "IntervalStyle", "search_path");

    public Sample {
        tenant = Objects.requireNonNullElse(tenant, Map.of());
    }

    public record Login(String user, String database, Map<String, String> settings) {}

    public record Parameter(PgType type, @Nullable String text) {}

    static Sample of(Client client, String sql, Values values, long nanos) {
        var login = new Login(client.user(), client.database(), Maps.toMap(SETTINGS, client.settings()::get));
        List<Parameter> parameters = IntStream.range(0, values.size())
                .mapToObj(i -> new Parameter(values.type(i), values.text(i)))
                .toList();
        return new Sample(login, sql, parameters, client.settings().customValues(), nanos);
    }

    long characters() {
        return sql.length()
                + tenant.values().stream().mapToLong(String::length).sum()
                + parameters.stream()
                        .mapToLong(parameter -> parameter.text == null ? 0 : parameter.text.length())
                        .sum();
    }

    Values values(ZoneId zone) {
        var texts = new ByteArrayOutputStream();
        int[] offsets = new int[parameters.size() + 1];
        for (int i = 0; i < parameters.size(); i++) {
            texts.writeBytes(Strings.nullToEmpty(parameters.get(i).text).getBytes(UTF_8));
            offsets[i + 1] = texts.size();
        }
        var values = new EncodedValues();
        values.reset(texts.toByteArray(), parameters.size(), zone);
        for (int i = 0; i < parameters.size(); i++) {
            Parameter parameter = parameters.get(i);
            values.set(i, parameter.type, false, offsets[i], parameter.text == null ? -1 : offsets[i + 1] - offsets[i]);
        }
        return values;
    }
}
