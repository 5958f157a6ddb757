package io.tidewater.query.companion;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.tidewater.base.Settings;
import io.tidewater.companion.Asker;
import io.tidewater.companion.schema.Blueprint;
import io.tidewater.companion.schema.Excerpt;
import io.tidewater.companion.schema.SourceSchema;
import io.tidewater.companion.server.Scans;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.engine.admission.SharedPlaces;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.session.PreparedQuery;
import io.tidewater.query.session.QueryRows;
import io.tidewater.query.session.QueryRunner;
import io.tidewater.query.session.SessionReads;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.setting.SettingsRead;
import io.tidewater.query.setting.SourceSettings;
import io.tidewater.table.schema.AskedSettings;
import io.tidewater.table.schema.Attributes;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets the companion read the mirror through the session's own {@link QueryRunner}, so by the rules of any other query. */
final class CompanionAsker implements Asker {
    private static final LoadingCache<Attributes, Blueprint> BLUEPRINTS =
            Caffeine.newBuilder().weakKeys().build(Blueprint::of);

    /** Literals in a scan's conditions differ from call to call of a function, and have no bearing on who may read it. */
    private static final Pattern LITERAL = Pattern.compile("(?<=[ (])(E?'[^']*+(''[^']*+)*+'|-?\\d[\\d.e+-]*+)");

    private static final int MAX_PREPARED = 256;

    private final Client client;
    private final QueryRunner runner;
    private final QueryRunner.Standpoint standpoint;
    private final SharedPlaces places;
    private final long kind;
    private final Optional<String> mover;
    private final SourceSchema schema;
    private final SettingsRead settingsRead;
    private final Map<String, PreparedQuery> prepared = new HashMap<>();
    private final Map<String, Runnable> fetchChecks = new HashMap<>();

    CompanionAsker(
            Client client,
            QueryRunner runner,
            QueryRunner.Standpoint standpoint,
            SharedPlaces places,
            long kind,
            Optional<String> mover) {
        this.mover = mover;
        this.kind = kind;
        this.places = places;
        this.client = client;
        this.runner = runner;
        this.standpoint = standpoint;
        settingsRead = new SettingsRead(client.settings());
        SessionConventions.Meaning meaning = standpoint.meaning();
        Attributes database = standpoint.snapshot().database();
        schema = new SourceSchema(
                standpoint
                        .namespace()
                        .guardedCatalog(client.database(), meaning.path(), meaning.rights(), meaning.appliesPolicies()),
                database,
                BLUEPRINTS.get(database),
                standpoint.describe(),
                standpoint.requireCoexistence(),
                standpoint.requireViewCoexistence(),
                type -> meaning.rights().grants().owner()
                        || standpoint
                                .namespace()
                                .catalogRows(meaning.rights(), meaning.path(), false)
                                .typeDirectory()
                                .contains("\"" + type.oid() + "\":"));
    }

    /** Alike for a panel's runs with other values. Describing a statement takes less time than running it. */
    static long kindOf(String statement, boolean isRun) {
        return 2L * LITERAL.matcher(statement).replaceAll("").hashCode() + (isRun ? 1 : 0);
    }

    @Override
    public Client client() {
        return client;
    }

    @Override
    public Optional<String> mover() {
        return mover;
    }

    @Override
    public SourceSchema schema() {
        return schema;
    }

    long position() {
        return standpoint.snapshot().position().value();
    }

    @Override
    public Map<String, String> facts() {
        return Map.of(
                "now",
                        standpoint
                                .transactionStart()
                                .truncatedTo(ChronoUnit.MICROS)
                                .toString(),
                "statement",
                        standpoint
                                .statementStart()
                                .truncatedTo(ChronoUnit.MICROS)
                                .toString(),
                "database", client.database(),
                "version", "PostgreSQL " + client.settings().get("server_version"),
                "process", Integer.toString(client.processId()),
                "position", Long.toString(position()),
                "commit_time",
                        standpoint.snapshot().commitTime().map(Object::toString).orElse(""));
    }

    @Override
    public Field field(ResultColumn column) {
        return standpoint.namespace().field(column);
    }

    @Override
    public Settings settingsFor(Excerpt excerpt, boolean namesTemporaryView) {
        if (namesTemporaryView || excerpt.mentions(CatalogFunction.CURRENT_USER.toArray(String[]::new))) {
            settingsRead.note(SessionSettings.ROLE);
        }
        if (excerpt.mentions("current_setting") || namesTemporaryView) {
            settingsRead.noteAnyCustom();
            excerpt.tokens()
                    .filter(token -> token.kind() == Token.Kind.STRING)
                    .map(Token::text)
                    .map(Ascii::toLowerCase)
                    .filter(client.settings().names()::contains)
                    .forEach(settingsRead::note);
        }
        SessionSettings settings = client.settings();
        var ofSource = new SourceSettings(
                settings,
                standpoint.meaning().rights(),
                standpoint.meaning().path(),
                standpoint.namespace().database());
        boolean meansSource = excerpt.definitionsMention("current_setting");
        Map<String, String> known = new HashMap<>();
        // The companion cannot tell a definition's call from the statement's own.
        Set<String> refused = new HashSet<>(meansSource ? ofSource.keptFromUser() : Set.of());
        for (String name : Sets.difference(settings.names(), Set.copyOf(refused))) {
            try {
                known.put(
                        name, meansSource ? Objects.requireNonNull(ofSource.known(name, false)) : settings.known(name));
            } catch (PgException e) {
                if (e.state() != SqlState.FEATURE_NOT_SUPPORTED) {
                    throw e;
                }
                refused.add(name);
            }
        }
        known.put(SessionReads.POSITION, Long.toString(position()));
        Optional<Set<String>> missing = Optional.empty();
        if (meansSource && !AskedSettings.areAllKnown(ofSource.database())) {
            missing = Optional.of(excerpt.tokens()
                    .filter(token -> token.kind() == Token.Kind.STRING)
                    .map(token -> Ascii.toLowerCase(token.text()))
                    .filter(name -> SessionSettings.isCustom(name) && !ofSource.mayBeOfServer(name))
                    .collect(Collectors.toSet()));
        }
        return new Settings(known, refused, missing);
    }

    SettingsRead settingsRead() {
        return settingsRead;
    }

    @Override
    public boolean hasPrivilegesOf(String role) {
        return standpoint.meaning().rights().hasPrivilegesOf(role);
    }

    @Override
    public Scans.Opened scan(String query, List<@Nullable String> parameters) {
        if (prepared.size() == MAX_PREPARED) {
            prepared.clear();
        }
        PreparedQuery scan = prepared.computeIfAbsent(query, _ -> runner.prepare(query, query, List.of()));
        EncodedValues values = EncodedValues.ofTexts(
                scan.parameters().types(), parameters, client.settings().zone());
        values.readTextAs(client.settings().state().inputStyle());
        QueryRows rows = runner.runAsPart(standpoint, scan, values);
        fetchChecks.putIfAbsent(LITERAL.matcher(query).replaceAll(""), rows.checkStyle());
        settingsRead.noteAll(rows.origin().settings());
        return new Scans.Opened(rows.fields(), rows);
    }

    @Override
    public <T> T inTurn(Supplier<T> work) {
        return places.inTurn(runner.tenants().withoutPlan(), kind, this::check, work);
    }

    @Override
    public void check() {
        standpoint.check().run();
    }

    /** Throws if the user may no longer read what the scans have read. */
    void checkFetch() {
        fetchChecks.values().forEach(Runnable::run);
    }
}
