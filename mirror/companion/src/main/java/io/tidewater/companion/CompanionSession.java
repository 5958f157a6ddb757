package io.tidewater.companion;

import static io.tidewater.pgsql.lexer.Quoting.literal;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.companion.schema.Blueprint;
import io.tidewater.companion.schema.ClosedNames;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.Excerpt;
import io.tidewater.companion.schema.ObjectName;
import io.tidewater.companion.schema.SqlText;
import io.tidewater.companion.server.Reply;
import io.tidewater.companion.server.Server;
import io.tidewater.companion.server.ServerLost;
import io.tidewater.companion.server.Workspace;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.settings.PrintStyles;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one of the mirror's sessions in the companion.
 *
 * <p>A result is whole before its first row leaves. So if the companion ends, a statement can simply run again.
 */
public final class CompanionSession implements AutoCloseable {
    private static final int MAX_ATTEMPTS = 4;
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(200);
    private static final Duration BETWEEN_SIZE_CHECKS = Duration.ofMillis(100);

    /** What the source may have, though the companion lacks it. */
    private static final Pattern LACKING = Pattern.compile(
            "operator does not exist: .*|(type|collation|text search \\w+) .* does not exist|column .*\\b(tableoid|ctid|[xc]min|[xc]max)\"? does not exist");

    /** See {@code retire} in template.sql. */
    private static final Pattern OUTDATED =
            Pattern.compile("permission denied for (?:view|function) (.*) \\(outdated \\d+\\)", Pattern.DOTALL);

    /** See {@code make_shell} in template.sql. */
    private static final Pattern SHELL = Pattern.compile("type \"?(.*?)\"? is only a shell", Pattern.DOTALL);

    /** @param fields empty if it is of a kind that returns no rows */
    public record Shape(List<SqlType> parameters, Optional<List<Field>> fields) {}

    public record Outcome(Optional<List<Field>> fields, SpooledRows rows, Result.Done done) {}

    /** @param parameterTypes with 0 for each that is to be inferred */
    public record Request(SqlText text, List<Integer> parameterTypes) {}

    private interface Step<T> {
        T run(Workspace workspace, BoundedScans scans);
    }

    private final Companion companion;
    private final Lease lease;

    /** Whether it has ever created a view that may add rows up. */
    private boolean viewsAddUp;

    public CompanionSession(Companion companion) {
        this.companion = companion;
        lease = new Lease(companion);
    }

    public boolean hasTemporaryTables() {
        return !lease.names().isEmpty();
    }

    public boolean isTemporary(String relation) {
        return lease.names().contains(relation);
    }

    /** Of its tables, views and indexes. */
    public Set<String> temporaryNames() {
        return lease.names();
    }

    public List<TemporaryRelation> temporaryRelations() {
        return lease.relations();
    }

    public TemporaryUse useIn(SqlText text) {
        return new TemporaryUse(text, lease.names());
    }

    public Shape describe(Asker asker, Request request) {
        return attempt(asker, request.text, false, (workspace, _) -> {
            Reply reply = workspace.link().describe(request.text.forCompanion(), request.parameterTypes);
            return new Shape(
                    reply.parameterTypes().stream().map(workspace::type).toList(), fields(asker, workspace, reply));
        });
    }

    /** Throws 42601 if PostgreSQL cannot parse the statement. */
    public void checkSyntax(Asker asker, String sql) {
        attempt(asker, SqlText.of(""), false, (workspace, _) -> workspace.link().syntaxErrorIn(sql))
                .ifPresent(error -> {
                    throw located(error, sql, sql);
                });
    }

    /** The columns that {@code COPY} takes of a temporary table if it lists none. */
    public List<String> copiedColumns(Asker asker, String table) {
        return attempt(
                asker,
                SqlText.of(""),
                false,
                (workspace, _) -> workspace
                        .link()
                        .column("SELECT %s.copied_columns(%s)".formatted(ObjectName.OWN_SCHEMA, literal(table))));
    }

    /** @param input for {@code COPY FROM STDIN} */
    public Outcome run(Asker asker, Request request, List<@Nullable String> parameters, @Nullable Spool input) {
        TemporaryUse use = useIn(request.text);
        List<Spool> spools = new ArrayList<>();
        try {
            Outcome outcome = attempt(asker, request.text, use.writes(), (workspace, scans) -> {
                Iterables.consumingIterable(spools).forEach(Spool::close);
                Spool spool = companion.newSpool();
                spools.add(spool);
                parameters.stream().filter(Objects::nonNull).forEach(scans::admit);
                if (scans.checksBeyondDefault() && hasTemporaryTables()) {
                    checkTemporaryRows(workspace, scans);
                }
                long[] rows = {0};
                Reply reply = workspace
                        .link()
                        .execute(
                                request.text.forCompanion(),
                                request.parameterTypes,
                                parameters,
                                row -> {
                                    spool.write(row);
                                    rows[0]++;
                                },
                                input == null ? null : input.read());
                if (input != null && scans.checksCharacters()) {
                    checkTemporaryRows(workspace, scans);
                }
                reply.notices()
                        .forEach(notice -> asker.client()
                                .notice(
                                        notice.code().startsWith("01")
                                                ? SqlState.WARNING
                                                : SqlState.SUCCESSFUL_COMPLETION,
                                        notice.getMessage()));
                Optional<List<Field>> fields = fields(asker, workspace, reply);
                return new Outcome(
                        fields,
                        new SpooledRows(
                                fields.orElse(List.of()),
                                spool,
                                rows[0],
                                PrintStyles.of(asker.client().settings())::printAsUsual),
                        done(reply.tag()));
            });
            spools.clear();
            companion.noteRun();

            return outcome;
        } finally {
            spools.forEach(Spool::close);
        }
    }

    /** Only PostgreSQL reads the data of a COPY, and a write is checked only for the collations that it uses itself. */
    private static void checkTemporaryRows(Workspace workspace, BoundedScans scans) {
        for (String table : workspace.link().column("SELECT %s.temporary_tables()".formatted(ObjectName.OWN_SCHEMA))) {
            var _ = workspace
                    .link()
                    .execute(
                            "TABLE ONLY pg_temp." + Quoting.identifier(table),
                            List.of(),
                            List.of(),
                            scans::admitCells,
                            null);
        }
    }

    private static Result.Done done(String tag) {
        int space = tag.lastIndexOf(' ');
        Long rows = Longs.tryParse(tag.substring(space + 1));
        return rows == null ? Result.Done.of(tag) : new Result.Done(tag.substring(0, space), rows);
    }

    private static Optional<List<Field>> fields(Asker asker, Workspace workspace, Reply reply) {
        if (reply.columns().filter(List::isEmpty).isPresent()) {
            throw PgException.unsupported("a result without columns");
        }
        return reply.columns()
                .map(columns -> columns.stream()
                        .map(column -> asker.field(
                                new ResultColumn(column.name(), workspace.type(column.type()), column.modifier())))
                        .toList());
    }

    private <T> T attempt(Asker asker, SqlText text, boolean writes, Step<T> step) {
        ClosedNames.check(text);
        return asker.inTurn(() -> {
            for (int attempts = 1; ; attempts++) {
                try {
                    return withConditionsIfAble(asker, text, writes, step);
                } catch (ServerLost e) {
                    if (attempts == MAX_ATTEMPTS) {
                        throw new Declined("it ends each time that it is asked (%s)".formatted(e.getMessage()), e);
                    }
                    asker.check();
                    Environment.SYSTEM.sleep(BETWEEN_ATTEMPTS.multipliedBy((long) attempts * attempts));
                }
            }
        });
    }

    private <T> T withConditionsIfAble(Asker asker, SqlText text, boolean writes, Step<T> step) {
        try {
            return once(asker, text, writes, true, step);
        } catch (BoundedScans.ConditionRefused e) {
            if (lease.dependsOnDeclarations()) {
                throw e.refusal();
            }
            return once(asker, text, writes, false, step);
        }
    }

    private <T> T once(Asker asker, SqlText text, boolean writes, boolean pushesConditions, Step<T> step) {
        Workspace.Key key = lease.held().orElseGet(() -> keyFor(asker));
        var excerpt = new Excerpt(
                asker.schema(),
                key.template().brought(),
                key.template().equipment(),
                key.template().collationVersion(),
                pushesConditions,
                text,
                lease.bound());
        if (useIn(text).otherTargets().anyMatch(excerpt::hasRelation)) {
            throw readOnly(text);
        }
        requireOwnViews(asker, text);
        String setup = Setup.statements(asker, excerpt, !temporaryViewsIn(text).isEmpty());
        viewsAddUp |= writes && text.words().anyMatch(index -> text.isKeyword(index, "view")) && excerpt.addsUp();
        var scans = new BoundedScans(
                asker,
                excerpt,
                viewsAddUp && !temporaryViewsIn(text).isEmpty(),
                companion.limits().scannedRows());
        excerpt.tokens().forEach(token -> scans.admit(token.text()));
        return lease.use(key, asker::check, workspace -> {
            String role = Setup.role(asker);
            key.server().admit(key.user(), role, asker::check);
            Set<String> others = asker.mover().isPresent() ? Set.of() : Sets.difference(lease.owners(), Set.of(role));
            for (String owner : others) {
                key.server().letInherit(role, owner, asker.hasPrivilegesOf(owner), asker::check);
            }
            workspace.follow(excerpt, asker::check);
            if (writes) {
                lease.noteWrite(role, useIn(text).emptiesAtCommit());
                lease.bound().addAll(Sets.filter(excerpt.declarations().keySet(), useIn(text)::mayBind));
            }
            Supplier<T> statement = () -> watched(
                    asker,
                    workspace,
                    writes && !text.isKeyword(0, "drop", "truncate"),
                    () -> workspace.link().reading(scans, () -> {
                        try {
                            return step.run(workspace, scans);
                        } catch (PgException e) {
                            throw explained(e, text, excerpt);
                        }
                    }));
            return writes
                    ? lease.write(workspace.link(), setup, text.isKeyword(0, "create", "alter", "drop"), statement)
                    : lease.read(workspace.link(), setup, statement);
        });
    }

    private static PgException readOnly(SqlText write) {
        return PgException.readOnly(Ascii.toUpperCase(write.at(0).text()));
    }

    private List<TemporaryRelation> temporaryViewsIn(SqlText text) {
        return lease.relations().stream()
                .filter(relation -> relation.kind() == 'v'
                        && text.words().anyMatch(index -> text.at(index).text().equals(relation.name())))
                .toList();
    }

    /** A view reads by its owner's policies, and the companion's scans only by the session's. One view may read another. */
    private void requireOwnViews(Asker asker, SqlText text) {
        String role = Setup.role(asker);
        if (!lease.bound().isEmpty()
                && !text.isKeyword(0, "drop")
                && !temporaryViewsIn(text).isEmpty()
                && !lease.relations().stream().allMatch(view -> lease.hasCreated(role, view))) {
            throw new Declined("another role has created one of this session's temporary views");
        }
    }

    private Workspace.Key keyFor(Asker asker) {
        Blueprint blueprint = asker.schema().blueprint();
        Server server = companion.server(blueprint.version());
        String user = asker.client().user();
        server.admit(user, user, asker::check);
        return new Workspace.Key(server, server.template(blueprint, asker::check), user);
    }

    /** Only the client's own statement is ever cancelled. Those around it must run, to leave the session in order. */
    private <T> T watched(Asker asker, Workspace workspace, boolean mayGrow, Supplier<T> statement) {
        Runnable checkSize = mayGrow ? sizeCheck(workspace) : () -> {};
        checkSize.run();
        var sinceSizeCheck = Stopwatch.createStarted();
        workspace.link().checkWith(() -> {
            asker.check();
            if (sinceSizeCheck.elapsed().compareTo(BETWEEN_SIZE_CHECKS) > 0) {
                checkSize.run();
                sinceSizeCheck.reset().start();
            }
        });
        try {
            T result = statement.get();
            checkSize.run();
            return result;
        } finally {
            workspace.link().stopChecking();
        }
    }

    private Runnable sizeCheck(Workspace workspace) {
        long limit = companion.limits().temporaryBytes();
        return () -> {
            if (workspace.grownBytes() > limit) {
                throw new PgException(
                                SqlState.DISK_FULL,
                                "a session's temporary tables may take %d MB".formatted(limit >> 20))
                        .withHint("Drop or truncate some, or raise the setting companion.temp_size.");
            }
        };
    }

    private static RuntimeException explained(PgException error, SqlText text, Excerpt excerpt) {
        Optional<PgException> refusal = excerpt.refusalBehind(error);
        Matcher outdated = OUTDATED.matcher(error.getMessage());
        Matcher shell = SHELL.matcher(error.getMessage());
        if (outdated.matches()) {
            return new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "%s has changed since a temporary view or table that uses it was created"
                                    .formatted(outdated.group(1)))
                    .withHint("Drop that, and create it again.");
        } else if (shell.matches()) {
            return new Declined("it lacks the columns of " + shell.group(1), error);
        } else if (refusal.isPresent()) {
            return refusal.get();
        } else if (error.state() == SqlState.INSUFFICIENT_PRIVILEGE
                && excerpt.hasRelation(error.getMessage().replaceFirst(".*? view ", ""))) {
            return readOnly(text); // Through a temporary view.
        } else if (LACKING.matcher(error.getMessage()).matches()) {
            return new Declined("there " + error.getMessage(), error);
        }
        return located(error, text.sql(), text.forCompanion());
    }

    /** PostgreSQL points into the text that it was sent. */
    private static PgException located(PgException error, String written, String sent) {
        return sent.regionMatches(0, written, 0, error.position() - 1) ? error : error.at(-1);
    }

    /** Returns what undoes the writes from now on. */
    public Runnable savepoint() {
        return lease.savepoint();
    }

    /** Ends the transaction even if it throws. */
    public void endTransaction(boolean commit) {
        lease.endTransaction(commit);
    }

    /** Runs the checks that wait for the commit, so that this cannot fail over them. */
    public void checkDeferred(Runnable checkWanted) {
        lease.checkDeferred(checkWanted);
    }

    /** Commits if a step succeeds, and throws only if that has not. Then the transaction is still to be rolled back. */
    public void commitAfter(Runnable decision) {
        lease.commitAfter(decision);
    }

    /** As part of the transaction. */
    public void dropTemporaryTables() {
        lease.dropTemporaryTables();
    }

    /** Ends its temporary tables. It can still be used. */
    @Override
    public void close() {
        lease.endTransaction(false);
        lease.release();
    }
}
