package io.tidewater.companion;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tidewater.base.Json;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.Excerpt;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.table.schema.Equipment;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Gives the companion's session the role and the settings of the mirror's, for one statement. */
final class Setup {
    private static final Set<Convention> LOCALES =
            EnumSet.of(Convention.MONEY_LOCALE, Convention.NUMBER_LOCALE, Convention.TIME_LOCALE);
    private static final Set<Convention> COPIED =
            EnumSet.complementOf(EnumSet.of(Convention.SEARCH_PATH, Convention.ISOLATION));

    private static final Pattern NOW = Pattern.compile("(?i)\\s*now\\s*");
    private static final Pattern NOW_OR_DAY = Pattern.compile("(?is).*\\b(now|today|tomorrow|yesterday)\\b.*");

    private Setup() {}

    static String role(Asker asker) {
        Client client = asker.client();
        String role = client.settings().role();
        return asker.mover().orElse(role.equals(SessionSettings.NO_ROLE) ? client.user() : role);
    }

    static String statements(Asker asker, Excerpt excerpt, boolean namesTemporaryView) {
        checkClock(asker, excerpt);
        SessionSettings settings = asker.client().settings();
        Map<String, String> values = new LinkedHashMap<>();
        for (Convention convention : COPIED) {
            String value = settings.get(convention.setting());
            // Under other values of these two, the node and PostgreSQL would read the same text differently.
            boolean mustBeUsual = convention == Convention.CONFORMING_STRINGS || convention == Convention.ARRAY_NULLS;
            if (!matters(convention, value, excerpt)) {
                continue;
            }
            if (value.equals(Convention.UNKNOWN) || (mustBeUsual && !convention.follows(value))) {
                throw convention.refusal(value);
            }
            values.put(convention.setting(), value);
        }

        values.put("xmloption", settings.get("xmloption"));
        Asker.Settings shown = asker.settingsFor(excerpt, namesTemporaryView);
        settings.names().stream().filter(name -> name.matches("pg_trgm\\.\\w+")).forEach(name -> {
            String value = shown.values().get(name);
            if (value == null && excerpt.tokens().anyMatch(Setup::mayUseThreshold)) {
                throw new Declined("the source's %s is unknown here. SET it".formatted(name));
            } else if (value != null && !value.isEmpty()) {
                values.put(name, value);
            }
        });
        if (asker.client().isReadOnly() && asker.mover().isEmpty()) {
            values.put("transaction_read_only", "on");
        }
        values.put("mirror.settings", Json.text(shown.values()));
        values.put("mirror.refused", Json.text(shown.refused()));
        values.put("mirror.missing", shown.missing().map(Json::text).orElse(""));
        asker.facts().forEach((name, value) -> values.put("mirror." + name, value));
        return "DISCARD PLANS; RESET ALL; SET LOCAL ROLE %s; SET LOCAL search_path = %s;"
                        .formatted(identifier(role(asker)), excerpt.searchPath())
                + values.entrySet().stream()
                        .map(value ->
                                "SET LOCAL %s = %s;".formatted(identifier(value.getKey()), literal(value.getValue())))
                        .collect(joining());
    }

    private static boolean mayUseThreshold(Token token) {
        return token.kind() != Token.Kind.STRING && token.text().matches("<*%>*|show_limit|.*similarity.*_op");
    }

    /** These go by the start of the companion's own transaction, which nothing can set. */
    private static void checkClock(Asker asker, Excerpt excerpt) {
        ZoneId zone = asker.client().settings().zone();
        Map<String, String> facts = asker.facts();
        Instant begun = Instant.parse(requireNonNull(facts.get("now")));
        Instant now = Instant.parse(requireNonNull(facts.get("statement")));
        boolean sameDay = LocalDate.ofInstant(begun, zone).equals(LocalDate.ofInstant(now, zone));
        if (begun.isBefore(now)
                && excerpt.tokens()
                        .anyMatch(token -> token.kind() == Token.Kind.STRING
                                ? (sameDay ? NOW : NOW_OR_DAY)
                                        .matcher(token.text())
                                        .matches()
                                : !sameDay && token.isKeyword("age"))) {
            throw new Declined("'now', 'today' and age() would not go by the start of this transaction. Use now()");
        }
    }

    /** A locale or configuration that the machine lacks should cost only the statements that need it. */
    private static boolean matters(Convention convention, String value, Excerpt excerpt) {
        if (convention == Convention.TEXT_SEARCH) {
            return (value.startsWith("pg_catalog.") && excerpt.isAsAtSource(Equipment.BUILT_IN))
                    || excerpt.searchesText();
        }
        return !LOCALES.contains(convention)
                || excerpt.mentions("money", "to_char", "to_number", "to_date", "to_timestamp");
    }
}
