package io.tidewater.dialect.analysis.policy;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSecurity;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.ComputedColumns;
import io.tidewater.dialect.analysis.Readers;
import io.tidewater.dialect.analysis.ViewAnalyzer;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Puts a table's policies between its scan and its readers, each behind a {@link Barrier}. */
public final class PolicyAnalyzer {
    /** See {@link Readers#call}. */
    private record Open(Relation.Table table, int call) {}

    public final UnreadColumns unread = new UnreadColumns(this);

    private final Analysis analysis;

    /** The tables whose policies are being analyzed. */
    private final Deque<Open> open = new ArrayDeque<>();

    private final Set<Expr> settingsOfHelpers = new HashSet<>();
    private boolean haveReadTables;
    private boolean haveApplied;

    public PolicyAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    /** Whether a table with row security has been met so far. */
    public boolean haveApplied() {
        return haveApplied;
    }

    /** Whether a policy is being analyzed. */
    public boolean areOpen() {
        return !open.isEmpty();
    }

    /** Whether a policy has read a table, itself or through a view or function. */
    public boolean haveReadTables() {
        return haveReadTables;
    }

    public static boolean mayBeMissing(Expr.Hosted settingRead) {
        return settingRead.arguments().size() > 1
                && settingRead.arguments().get(1).constant() instanceof String given
                && given.startsWith("t");
    }

    public void noteSettingRead(Expr.Hosted call) {
        if (areOpen() && analysis.bodies.isInside() && !mayBeMissing(call)) {
            settingsOfHelpers.add(call);
        }
    }

    /** The stored rows that the present reader may see, in the same slots. */
    public Input visible(Relation.Table table, Input stored, int offset) {
        haveReadTables |= areOpen();
        Optional<RowSecurity> security = analysis.catalog.rowSecurity(table, analysis.readers.reader());
        if (security.isEmpty()) {
            return stored;
        }
        haveApplied = true;
        check(table, security.get());
        open.push(new Open(table, analysis.readers.call()));
        try {
            Plan rows = stored.plan();
            List<NamedValue> columns = ComputedColumns.inline(analysis, table, stored);
            Catalog newest = analysis.catalog
                    .sourceFunctions()
                    .map(FunctionCatalog::ofPolicies)
                    .orElse(analysis.catalog);
            for (Expr condition : analysis.under(newest, () -> conditions(table, security.get(), columns))) {
                unread.requireReadBy(condition);
                rows = condition.equals(Core.TRUE)
                        ? rows
                        : Barrier.around(rows, Core.conjuncts(SkippedCalls.guarded(condition)));
            }
            return new Input(rows, stored.names(), stored.order(), stored.sequence());
        } catch (PgException e) {
            throw e.at(offset);
        } finally {
            open.pop();
        }
    }

    /** Within a policy, {@code (SELECT auth.uid())} is just that value, which a scan can then test. */
    public Expr unwrapped(Expr.Subquery scalar) {
        Plan.Select query = scalar.query();
        Expr value = query.outputs().getFirst().value();
        boolean bare = areOpen()
                && query.equals(Plan.Select.of(Plan.Values.ONE_ROW, List.of(), query.outputs()))
                && query.hasAtMostOneRow()
                && !query.isVolatile()
                && !value.contains(Aggregate.class::isInstance);
        return bare ? value : scalar;
    }

    private void check(Relation.Table table, RowSecurity security) {
        if (!analysis.catalog.appliesPolicies()) {
            throw new PgException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "query would be affected by row-level security policy for table \"%s\"".formatted(table.name()));
        } else if (open.contains(new Open(table, analysis.readers.call()))
                && security.policies().stream().anyMatch(RowSecurity.Policy::permissive)
                && security.policies().stream().anyMatch(PolicyAnalyzer::hasSubquery)) {
            throw new PgException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"%s\"".formatted(table.name()));
        }
    }

    private static boolean hasSubquery(RowSecurity.Policy policy) {
        return Lexer.tokenize(policy.condition()).stream().anyMatch(token -> token.isKeyword("select"));
    }

    /** In PostgreSQL's order, so that each sees only the rows that passed those before it. */
    private List<Expr> conditions(Relation.Table table, RowSecurity security, List<NamedValue> columns) {
        if (security.policies().stream().noneMatch(RowSecurity.Policy::permissive)) {
            return List.of(Core.not(Core.TRUE));
        }
        List<Expr> all = new ArrayList<>();
        List<Expr> any = new ArrayList<>();
        security.policies().stream()
                .sorted(Comparator.comparing(RowSecurity.Policy::name))
                .forEach(policy -> (policy.permissive() ? any : all)
                        .add(analysis.readers.inPolicyOf(
                                table,
                                security.role(),
                                () -> analysis.shards.limited(policy, condition(table, policy, columns), columns))));
        all.add(
                any.contains(Core.TRUE)
                        ? Core.TRUE
                        : SkippedSettings.anyOf(analysis.functions, any, settingsOfHelpers));
        return all;
    }

    private Expr condition(Relation.Table table, RowSecurity.Policy policy, List<NamedValue> columns) {
        try {
            return analysis.views.bound(policy.condition(), policy.inputs(), policy.calls(), () -> {
                Node node = Parser.vettedExpression(policy.condition());
                ExpressionAnalyzer expressions = analysis.expressions(Scope.TOP.inner(FromNamespace.of(
                        policy.table().then().name(), analysis.views.columnsThen(policy.table(), columns))));
                return PrintedKeys.compared(
                        analysis.functions,
                        expressions.condition(expressions.perRow(node, "policy expressions"), "POLICY"));
            });
        } catch (PgException e) {
            throw ViewAnalyzer.outside(e, reason -> RowSecurity.refusal(table.name(), policy.name(), reason));
        }
    }
}
