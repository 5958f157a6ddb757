package io.tidewater.query.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidewater.base.Position;
import io.tidewater.dialect.AccessBasis;
import io.tidewater.dialect.AccessBasis.Read;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.ObjectOutline;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what a user's plan takes from its position, although the source had defined it otherwise by the time of the user's rights.
 * Those may be ahead even of {@code live}, and then the record's outlines tell what is still to come.
 */
public final class Redefinitions {
    /** The definitions at a position. */
    public record At(long position, List<SourceMark> sources, RelationNamespace namespace) {
        public At(Snapshot snapshot, RelationNamespace namespace) {
            this(snapshot.position().value(), snapshot.sources(), namespace);
        }

        private boolean has(ObjectOutline outline) {
            return outline.since() <= new Watermark(new Position(position), 0, 0, sources).positionIn(outline.source());
        }
    }

    /**
     * @param what as errors call it
     * @param decidesRows whether it is part of a rule of access, so that its earlier form must never be used
     * @param isAhead whether {@code live} has yet to show if it has really changed
     */
    public record Change(String what, boolean decidesRows, boolean isAhead) {}

    private enum Standing {
        SAME,
        AHEAD,
        CHANGED;

        static Standing of(boolean isSame) {
            return isSame ? SAME : CHANGED;
        }
    }

    private final Rights rights;
    private final SourceAccess record;
    private final At then;
    private final At live;
    private final List<ScanPlan> scans = new ArrayList<>();
    private final List<Change> found = new ArrayList<>();

    /** For one search. */
    public Redefinitions(Rights rights, At then, At live) {
        this.rights = rights;
        this.then = then;
        this.live = live;
        record = rights.access();
    }

    public List<Change> of(SourceFunction function) {
        checkCall(function, false);
        return found;
    }

    public List<Change> of(Relation.SourceView view) {
        checkRead(new Read(view, Actor.SESSION, List.of()), false);
        return found;
    }

    public List<Change> in(Translation plan) {
        scans.addAll(plan.scans());
        plan.guarded().forEach(relation -> checkRead(new Read(relation, Actor.SESSION, List.of()), false));
        plan.accessBasis().calls().forEach(function -> checkCall(function, false));
        for (AccessBasis.Loan loan : plan.accessBasis().loans()) {
            boolean decidesRows = !loan.secured().isEmpty()
                    || loan.calls().stream()
                            .anyMatch(function -> function.sql().orElseThrow().definer())
                    || lendsRows(loan, then.namespace, rights);
            loan.reads().forEach(read -> checkRead(read, decidesRows));
            loan.calls().forEach(function -> checkCall(function, decidesRows));
            loan.secured().forEach(this::checkPolicies);
        }
        return found;
    }

    /** Whether it reads a table beyond what the user may read itself. */
    public static boolean lendsRows(AccessBasis.Loan loan, RelationNamespace namespace, Rights rights) {
        return loan.reads().stream().anyMatch(read -> {
            Mirrored table = namespace.mirrored(read.relation());
            boolean isByOwnPolicies = read.reader().equals(Actor.SESSION)
                    && rights.grants().unrestricted().isEmpty();
            return table != null
                    && !(rights.allows(table.schema(), table.use())
                            && (isByOwnPolicies || table.feed() || rights.allows(table.schema(), Rights.Use.WHOLE)));
        });
    }

    private void note(String kind, String name, Standing standing, boolean decidesRows) {
        if (standing != Standing.SAME) {
            found.add(new Change("%s \"%s\"".formatted(kind, name), decidesRows, standing == Standing.AHEAD));
        }
    }

    private void checkRead(Read read, boolean decidesRows) {
        Mirrored table = then.namespace.mirrored(read.relation());
        if (read.relation() instanceof Relation.SourceView used) {
            SourceView view =
                    then.namespace.views().find(QualifiedName.of(used)).orElseThrow();
            note("view", used.name(), ofView(read, used, view), decidesRows);
        } else if (table != null && record.hasOutlines()) {
            SourceView.oidOf(table.schema()).ifPresent(oid -> {
                checkFields(read.relation(), table.schema(), oid);
                if (decidesRows || rights.goesBySource(Rights.Target.of(table.schema()))) {
                    checkTable(read, table.schema(), oid, decidesRows);
                }
            });
        }
    }

    /** The oid of what the same text would read now, if the reader may read as much of that. */
    private Optional<Long> meantNow(Read read, long oid) {
        String schema = read.relation().schema();
        String name = read.relation().name();
        boolean isDropped = record.isDropped(Kind.RELATION, oid);
        if (!record.hasOutlines() || (read.searched().isEmpty() && !isDropped)) {
            return Optional.of(oid);
        } else if (read.searched().stream()
                .takeWhile(earlier -> !earlier.equals(schema))
                .anyMatch(earlier ->
                        record.named(Kind.RELATION_OUTLINE, earlier, name).isPresent())) {
            return Optional.empty();
        }
        return record.named(Kind.RELATION_OUTLINE, schema, name)
                .filter(now -> (now == oid && !isDropped) || readsAsMuchOfNamesake(read, oid));
    }

    private boolean readsAsMuchOfNamesake(Read read, long oid) {
        Relation relation = read.relation();
        RelationAccess earlier =
                record.relation(oid, relation.schema(), relation.name()).orElse(null);
        RelationAccess later =
                record.relationNamed(relation.schema(), relation.name()).orElse(null);
        if (earlier == null
                || later == null
                || (relation instanceof Relation.SourceView && earlier.owner() != later.owner())) {
            return false;
        } else if (read.reader() instanceof Actor.Role role) {
            return record.role(role.oid())
                    .filter(reader -> reader.readsAsMuch(later, earlier))
                    .isPresent();
        }
        return (!rights.grants().asSource() && later.restriction().isEmpty())
                || rights.role()
                        .filter(reader -> reader.readsAsMuch(later, earlier))
                        .isPresent();
    }

    /** A table that has taken another's place has other rows, which is no new definition. */
    private void checkTable(Read read, TableSchema table, long oid, boolean decidesRows) {
        // The source knows a feed or a history by its table's name.
        boolean isTable =
                requireNonNull(then.namespace.mirrored(read.relation())).isTable();
        Optional<Long> meant = meantNow(
                isTable ? read : new Read(new Mirrored(table, false).relation(), read.reader(), read.searched()), oid);
        ObjectOutline now =
                meant.flatMap(it -> record.outline(Kind.RELATION_OUTLINE, it)).orElse(null);
        if (now == null) {
            note("table", table.name(), Standing.CHANGED, decidesRows);
            return;
        }
        boolean isReplaced = meant.orElseThrow() != oid || record.isDropped(Kind.RELATION, oid);
        for (Column column : table.sourceColumns()) {
            int number = column.number();
            if (isScanned(read.relation(), column)) {
                boolean isGone = isReplaced
                        ? !now.columns().contains(ObjectOutline.columnOf(column.name()))
                        : read.searched().isEmpty()
                                ? now.hasDroppedColumn(number)
                                : now.lacksColumn(number, column.name());
                note("a column of table", table.name(), Standing.of(!isGone), decidesRows);
                if (decidesRows) {
                    checkType(column);
                }
            }
        }
        note("a column of table", table.name(), ofVirtualColumns(table, meant.orElseThrow(), _ -> true), decidesRows);
    }

    private boolean isScanned(Relation table, Column column) {
        return isScanned(scans, table, column);
    }

    static boolean isScanned(List<ScanPlan> scans, Relation table, Column column) {
        return scans.stream()
                .filter(scan -> scan.table().equals(table))
                .flatMap(scan -> Stream.concat(
                        scan.outputs().stream().map(ScanPlan.Output::column),
                        scan.step().filter().stream()
                                .flatMap(test -> test.slots().stream())
                                .filter(scan.step().slots()::contains)
                                .map(scan.step()::column)))
                .anyMatch(scanned -> scanned.id() == column.id());
    }

    /** A policy's own text is always the newest. */
    private void checkPolicies(Read secured) {
        TableSchema table =
                requireNonNull(then.namespace.mirrored(secured.relation())).schema();
        long oid = SourceView.oidOf(table).orElseThrow();
        Set<Integer> tested = testedColumns(secured, oid, record);
        table.sourceColumns().stream()
                .filter(column -> tested.contains(column.number()))
                .forEach(this::checkType);
        note("a column of table", table.name(), ofVirtualColumns(table, oid, tested::contains), true);
    }

    /** The numbers of the columns of a table that its policies read. */
    public static Set<Integer> testedColumns(Read secured, long oid, SourceAccess record) {
        RelationAccess rule = record.relation(oid).orElseThrow();
        return record.role(((Actor.Role) secured.reader()).oid()).flatMap(role -> role.policies(rule)).stream()
                .flatMap(List::stream)
                .flatMap(policy -> policy.condition().stream())
                .flatMap(condition -> condition.inputs().stream())
                .filter(input -> input.oid() == oid)
                .flatMap(input -> input.columns().stream())
                .filter(SourceView.InputColumn::used)
                .map(SourceView.InputColumn::number)
                .collect(Collectors.toSet());
    }

    private Standing ofVirtualColumns(TableSchema table, long oid, IntPredicate isUsed) {
        Map<Integer, Optional<String>> used = Maps.filterKeys(virtualColumns(table), isUsed::test);
        return used.isEmpty()
                ? Standing.SAME
                : standing(
                        record.outline(Kind.RELATION_OUTLINE, oid),
                        () -> live.namespace.views().table(oid).stream()
                                .anyMatch(now -> virtualColumns(now).entrySet().containsAll(used.entrySet())));
    }

    private static Map<Integer, Optional<String>> virtualColumns(TableSchema table) {
        return GeneratedColumn.of(table.attributes()).stream()
                .filter(column ->
                        column.stored().isEmpty() && column.expression().isPresent())
                .collect(Collectors.toMap(GeneratedColumn::id, GeneratedColumn::expression));
    }

    /** A stored value keeps the fields that its type has dropped since. Types are described late, so {@code live} cannot vouch for one. */
    private void checkFields(Relation relation, TableSchema table, long oid) {
        List<Column> used = table.sourceColumns().stream()
                .filter(column -> SqlType.of(column.type()).scalar().identity() instanceof UserType type
                        && !type.isEnum()
                        && isScanned(relation, column))
                .toList();
        if (used.isEmpty()) {
            return;
        }
        boolean isReplaced = record.isDropped(Kind.RELATION, oid);
        Optional<Long> meant =
                isReplaced ? record.named(Kind.RELATION_OUTLINE, table.namespace(), table.name()) : Optional.of(oid);
        Optional<ObjectOutline> dropped = meant.flatMap(now -> record.outline(Kind.DROPPED_FIELDS, now));
        if (dropped.isPresent()) {
            note("a column's type in table", table.name(), standing(dropped, () -> false), false);
        }
        // The record tells nothing of a type that the column no longer has.
        if (!used.stream().allMatch(this::hasBaseType)) {
            meant.flatMap(now -> record.outline(Kind.COLUMN_TYPES, now))
                    .ifPresent(types -> note(
                            "a column's type in table", table.name(), standing(Optional.of(types), () -> true), false));
        }
        if (live.position > then.position) {
            List<Column> present = meant.flatMap(now -> live.namespace.views().table(now))
                    .map(TableSchema::sourceColumns)
                    .orElse(List.of());
            boolean keepTypes = used.stream()
                    .allMatch(column -> present.stream()
                            .anyMatch(now -> now.type().equals(column.type())
                                    && (isReplaced ? now.name().equals(column.name()) : now.id() == column.id())));
            note("a column's type in table", table.name(), Standing.of(keepTypes), false);
        }
    }

    /** Such as an extension's, which has no fields. */
    private boolean hasBaseType(Column column) {
        return SqlType.of(column.type()).scalar().identity() instanceof UserType type
                && SourceType.of(then.namespace.database(), type)
                        .filter(known -> "b".equals(known.catalog().get("typtype")))
                        .isPresent();
    }

    private Optional<ObjectOutline> outlineOf(UserType type) {
        return record.named(Kind.TYPE_OUTLINE, type.schema(), type.typeName())
                .flatMap(oid -> record.outline(Kind.TYPE_OUTLINE, oid));
    }

    /** Texts and settings name labels and fields as they are called now. */
    private void checkType(Column column) {
        if (SqlType.of(column.type()).scalar().identity() instanceof UserType type
                && !partsOf(type, then).isEmpty()) {
            note(
                    "type",
                    type.typeName(),
                    standing(outlineOf(type), () -> partsOf(type, then).equals(partsOf(type, live))),
                    true);
        }
    }

    /** An enum's labels, or a composite's fields. */
    private static List<String> partsOf(UserType type, At at) {
        return type.isEnum()
                ? at.namespace.views().labelsOf(type.schema(), type.typeName()).orElse(List.of())
                : SourceType.of(at.namespace.database(), type).flatMap(SourceType::fields).orElse(List.of()).stream()
                        .map(SourceType.Field::name)
                        .toList();
    }

    private Standing ofView(Read read, Relation.SourceView used, SourceView view) {
        Long oid = meantNow(read, view.oid()).orElse(null);
        if (oid == null) {
            return Standing.CHANGED;
        }
        Optional<ObjectOutline> outline = record.outline(Kind.RELATION_OUTLINE, oid);
        BooleanSupplier isAsInLive =
                () -> live.namespace.views().view(oid).stream().anyMatch(now -> isDefinedAs(used, view, now));
        return oid == view.oid() && !record.isDropped(Kind.RELATION, oid)
                ? standing(outline, isAsInLive)
                : byLive(outline, isAsInLive);
    }

    /** Within a rule of access, the plan has the newest query in place of the position's. */
    private boolean isDefinedAs(Relation.SourceView used, SourceView earlier, SourceView now) {
        Predicate<SourceView.Definition> isUsed =
                definition -> definition.query().equals(Optional.of(used.sql()));
        return now.definition().filter(isUsed).stream()
                .anyMatch(later -> (used.invoker() || !now.heading().invoker())
                        && (used.barrier() || !now.heading().barrier())
                        && earlier.definition().filter(isUsed).stream().allMatch(it -> bindAlike(it, later)));
    }

    /** Equal texts differ if their names were bound to other relations, columns or functions. */
    private boolean bindAlike(SourceView.Definition earlier, SourceView.Definition later) {
        return earlier.inputs().stream()
                        .allMatch(input -> later.inputs().stream().anyMatch(now -> continues(input, now)))
                && earlier.calls().stream()
                        .allMatch(call -> later.calls().stream().anyMatch(now -> continues(call, now)));
    }

    /** The read of a dropped relation is itself checked against what has its name now. */
    private boolean continues(SourceView.Input earlier, SourceView.Input later) {
        return earlier.namespace().equals(later.namespace())
                && earlier.name().equals(later.name())
                && (earlier.oid() == later.oid()
                        ? later.columns().stream()
                                .filter(SourceView.InputColumn::used)
                                .allMatch(earlier.columns()::contains)
                        : record.isDropped(Kind.RELATION, earlier.oid())
                                && then.namespace
                                        .views()
                                        .nameOf(earlier.oid())
                                        .flatMap(
                                                name -> record.named(Kind.RELATION_OUTLINE, name.schema(), name.name()))
                                        .equals(Optional.of(later.oid())));
    }

    /** So is the call of a dropped function. */
    private boolean continues(SourceFunction.Ref earlier, SourceFunction.Ref later) {
        return earlier.namespace().equals(later.namespace())
                && earlier.name().equals(later.name())
                && (earlier.oid() == later.oid() || record.isDropped(Kind.FUNCTION, earlier.oid()));
    }

    /** One that has been dropped may be called only if an equal one, with the same callers, has taken its place. */
    private void checkCall(SourceFunction used, boolean decidesRows) {
        if (record.isDropped(Kind.FUNCTION, used.oid())) {
            Standing standing = live.namespace.functions().stream()
                    .filter(now -> now.oid() != used.oid() && areAlike(used, now))
                    .filter(now -> record.function(now.oid()).equals(record.function(used.oid())))
                    .findAny()
                    .map(this::ofFunction)
                    .orElse(Standing.CHANGED);
            note("function", used.name(), standing, true);
        } else {
            note("function", used.name(), ofFunction(used), decidesRows);
        }
        Optional<ObjectOutline> operators = record.outline(Kind.OWN_OPERATORS, 0);
        if (operators.isPresent()
                && used.body().filter(SourceFunction.Body::quoted).isPresent()) {
            note(
                    "an operator or cast that may serve function",
                    used.name(),
                    standing(operators, () -> false),
                    decidesRows);
        }
        List<SourceFunction> seen = functionsSeenBy(used);
        for (QualifiedName called : LateBoundCalls.in(used, then.namespace.database(), record)) {
            for (long overload : record.allNamed(Kind.FUNCTION_OUTLINE, called.schema(), called.name())) {
                note("function", called.name(), ofOverload(seen, called, overload), decidesRows);
            }
        }
    }

    /** An overload that a quoted body could not choose here may take its call at the source. */
    private Standing ofOverload(List<SourceFunction> seen, QualifiedName name, long oid) {
        List<SourceFunction> candidates = seen.stream()
                .filter(known ->
                        known.name().equals(name.name()) && known.namespace().equals(name.schema()))
                .toList();
        return !record.isDropped(Kind.FUNCTION, oid) && candidates.stream().anyMatch(known -> known.oid() == oid)
                ? Standing.SAME
                : standing(
                        record.outline(Kind.FUNCTION_OUTLINE, oid),
                        () -> SourceFunction.find(live.namespace.database(), oid).stream()
                                .anyMatch(now -> candidates.stream()
                                        .anyMatch(known -> known.signature().equals(now.signature()))));
    }

    /** Within a rule of access, the plan has chosen among the newest. */
    private List<SourceFunction> functionsSeenBy(SourceFunction caller) {
        return caller.sql().filter(SourceFunction.Sql::definer).isPresent()
                        || !then.namespace.functions().contains(caller)
                ? record.definitions().functions()
                : then.namespace.functions();
    }

    private Standing ofFunction(SourceFunction used) {
        Optional<ObjectOutline> outline = record.outline(Kind.FUNCTION_OUTLINE, used.oid());
        return outline.filter(now -> now.stamp() == used.stamp()).isPresent()
                ? Standing.SAME
                : standing(
                        outline,
                        () -> SourceFunction.find(live.namespace.database(), used.oid()).stream()
                                .anyMatch(now -> areAlike(used, now)));
    }

    private boolean areAlike(SourceFunction one, SourceFunction other) {
        return one.namespace().equals(other.namespace())
                && one.name().equals(other.name())
                && one.signature().equals(other.signature())
                && one.sql().equals(other.sql())
                && other.body().stream()
                        .anyMatch(later -> one.body().stream()
                                .anyMatch(body -> body.defaults().equals(later.defaults())
                                        && body.definition()
                                                .query()
                                                .equals(later.definition().query())
                                        && bindAlike(body.definition(), later.definition())));
    }

    /** Of an object that the position has too. */
    private Standing standing(Optional<ObjectOutline> now, BooleanSupplier isAsInLive) {
        return now.filter(then::has).isPresent() ? Standing.SAME : byLive(now, isAsInLive);
    }

    private Standing byLive(Optional<ObjectOutline> now, BooleanSupplier isAsInLive) {
        return record.hasOutlines() && now.filter(live::has).isEmpty()
                ? Standing.AHEAD
                : Standing.of(isAsInLive.getAsBoolean());
    }
}
