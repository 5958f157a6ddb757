package io.tidewater.query.session;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidewater.base.Position;
import io.tidewater.dialect.AccessBasis;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.system.Mirrored;
import io.tidewater.query.system.Redefinitions;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.history.HistorySnapshot;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.PresentTables;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.DroppedFields;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The setting {@code tidewater.as_of}, and what a read under it may not show. */
final class PastRules {
    static final String AS_OF = "tidewater.as_of";

    static final SettingDefinition SETTING = new SettingDefinition(AS_OF, "", false, value -> {
        var _ = parse(value.strip(), ZoneOffset.UTC);
        return value.strip();
    });

    private static final Pattern POSITION = Pattern.compile("[1-9]\\d{0,17}");
    private static final Pattern TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*");

    private PastRules() {}

    /** Empty for the present. */
    static Optional<AsOf> parse(String value, ZoneId zone) {
        if (value.isEmpty()) {
            return Optional.empty();
        } else if (POSITION.matcher(value).matches()) {
            return Optional.of(new AsOf.AtPosition(new Position(Long.parseLong(value))));
        }
        checkArgument(
                TIME.matcher(value).matches(),
                "Give a position, a time such as '2027-01-31 12:00:00+00', or '' for the present.");
        var time = new Datum();
        Codecs.parse(value, DataType.of(PgType.TIMESTAMPTZ), zone, time);
        return Optional.of(new AsOf.AtTime(time.asLong()));
    }

    /** Throws if reading the past would get around what has been decided since. */
    static void check(BoundQuery query, Rights rights, Snapshot past, Snapshot present) {

        for (int index = 0; index < query.requests().size(); index++) {
            past.requireReadable(query.requests().get(index));
            if (!query.requests().get(index).feed()) {
                HistorySnapshot.requireNoGap(present, query.plan().tableOfRequest(index), past.position());
            }
        }
        requireHistoryGrants(query, rights, past);
        AccessBasis basis = query.plan().translation().accessBasis();
        if (basis.policiesReadTables()) {
            throw refusal("a row security policy reads other tables");
        }
        basis.loans().forEach(loan -> checkLoan(loan, query.plan().namespace(), rights));
        // Columns are known by their numbers, which another history of the source may have given to others.
        if (ChoiceMarks.differ(past.database(), present.database())
                && !query.requests().isEmpty()
                && !SourceAccess.identityIn(past.database()).equals(SourceAccess.identityIn(present.database()))) {
            throw refusal("the source has been restored or reloaded since, and its exclusions chosen anew");
        }
        checkFields(query, past, present);
    }

    /** Beyond {@code tables.retention} each table that is read takes the grant of its history, through a view too. */
    static void requireHistoryGrants(BoundQuery query, Rights rights, Snapshot read) {
        read.rebuiltFrom().stream()
                .flatMap(present -> present.tables().stream())
                .filter(table -> !rights.grants().coversHistory(table)
                        && query.requests().stream().anyMatch(request -> request.tableId() == table.id()))
                .findFirst()
                .ifPresent(table -> {
                    throw new PgException(
                                    SqlState.INSUFFICIENT_PRIVILEGE,
                                    "permission denied for the history of table " + table.name())
                            .withDetail("A read further back than tables.retention needs a grant of it.");
                });
    }

    /** A version shows the default in a column that was added later, which says nothing of whose row it was. */
    static void checkHistoryPolicies(BoundQuery query, Rights rights, Snapshot read) {
        for (AccessBasis.Loan loan : query.plan().translation().accessBasis().loans()) {
            for (AccessBasis.Read secured : loan.secured()) {
                Mirrored relation = query.plan().namespace().mirrored(secured.relation());
                if (relation != null && relation.kind() == ScanRequest.Kind.HISTORY) {
                    TableSchema table = relation.schema();
                    read.addedDuringHistory(table).stream()
                            .filter(column -> query.requests().stream()
                                    .anyMatch(request -> request.tableId() == table.id() && request.uses(column.id())))
                            .filter(column -> mayBeTested(column, table, secured, rights))
                            .findFirst()
                            .ifPresent(column -> {
                                throw new PgException(
                                        SqlState.FEATURE_NOT_SUPPORTED,
                                        "the policies of table \"%s\" cannot be applied to its history: its older versions lack column \"%s\""
                                                .formatted(table.name(), column.name()));
                            });
                }
            }
        }
    }

    /** Another shard's policy, a whole row or a virtual column may read any. */
    private static boolean mayBeTested(Column column, TableSchema table, AccessBasis.Read secured, Rights rights) {
        if (table.isSharded()) {
            return true;
        }
        Set<Integer> tested =
                Redefinitions.testedColumns(secured, SourceView.oidOf(table).orElseThrow(), rights.access());
        return tested.contains(column.number())
                || !table.sourceColumns().stream()
                        .map(Column::number)
                        .collect(Collectors.toSet())
                        .containsAll(tested);
    }

    /** For any read whose tables are described as at an earlier position, as in {@code applied}. */
    static void checkFields(BoundQuery query, Snapshot past, Snapshot present) {
        for (int index = 0; index < query.requests().size(); index++) {
            if (query.requests().get(index).kind() == ScanRequest.Kind.FEED) {
                checkFields(query.plan().tableOfRequest(index), query.requests().get(index), past, present);
            }
        }
    }

    /** What an earlier release described is trusted only if the present has the very column, and no doubt about it. */
    private static void checkFields(TableSchema then, ScanRequest request, Snapshot past, Snapshot present) {
        for (Column column : then.columns()) {
            if (request.uses(column.id())
                    && !DroppedFields.isMarked(column)
                    && mayHaveFields(SqlType.of(column.type()), past.database())
                    && present.tables().stream()
                            .filter(now -> now.id() == then.id())
                            .flatMap(now -> now.columns().stream())
                            .noneMatch(now -> now.id() == column.id()
                                    && DroppedFields.before(now, _ -> Optional.empty()) == DroppedFields.NEVER)) {
                throw new PgException(
                        SqlState.DATA_EXCEPTION,
                        "at this position the feed of \"%s\" is from an earlier release, and may have a dropped field in column \"%s\". Leave that out"
                                .formatted(then.name(), column.name()));
            }
        }
    }

    private static boolean mayHaveFields(SqlType held, Attributes database) {
        if (!(held.scalar().identity() instanceof UserType type) || type.isEnum()) {
            return false;
        }
        Optional<SourceType> described = SourceType.of(database, type);
        return described
                .flatMap(SourceType::bounds)
                .or(() -> SourceDomain.find(database, type.schema(), type.typeName())
                        .map(SourceDomain::base))
                .map(inner -> mayHaveFields(SqlType.parse(inner), database))
                .orElseGet(() -> described
                        .filter(it -> "b".equals(it.catalog().get("typtype")))
                        .isEmpty());
    }

    /** Like a policy, what lends rows may decide only by the row itself. */
    private static void checkLoan(AccessBasis.Loan loan, RelationNamespace namespace, Rights rights) {
        long tables = loan.reads().stream()
                .filter(read -> namespace.mirrored(read.relation()) != null)
                .count();
        if (tables > 1 && Redefinitions.lendsRows(loan, namespace, rights)) {
            throw refusal("a view or function combines tables that the user may not read itself");
        }
    }

    private static PgException refusal(String where) {
        return new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, AS_OF + " cannot be used where " + where)
                .withDetail("The past could bring back access that has been taken away.")
                .withHint("Use a REPEATABLE READ transaction to run several queries at one position.");
    }

    /** This holds for every read behind {@code live}. */
    static void requireStillMirrored(BoundQuery query, PresentTables present) {
        firstLack(query, present::leftOut).ifPresent(what -> {
            throw leftOut(what);
        });
    }

    /** Names a table or column that the query uses, and that the mirror no longer has. */
    static Optional<String> gone(BoundQuery query, PresentTables present) {
        return firstLack(query, present::gone);
    }

    private interface Lack {
        Optional<String> in(TableSchema table, Attributes then, IntPredicate usesColumn);
    }

    private static Optional<String> firstLack(BoundQuery query, Lack lack) {
        for (int index = 0; index < query.requests().size(); index++) {
            if (query.requests().get(index).tableId() < 0) {
                continue; // One of the mirror's own.
            }
            Optional<String> what = lack.in(
                    query.plan().tableOfRequest(index),
                    query.scope().snapshot().database(),
                    query.requests().get(index)::uses);
            if (what.isPresent()) {
                return what;
            }
        }
        return Optional.empty();
    }

    private static PgException leftOut(String what) {
        return new PgException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for %s: it may have been excluded since this position, and is no longer mirrored"
                        .formatted(what));
    }
}
