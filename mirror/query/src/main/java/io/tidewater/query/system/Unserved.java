package io.tidewater.query.system;

import io.tidewater.base.Json;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Translator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourcePreview;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the views, functions and policies that a mirror would refuse, by translating a use of each. */
public final class Unserved {
    /** No source can have a schema of this name. It holds a view for each policy, which tests the table's rows by it. */
    private static final String POLICIES = "pg_policies";

    private static final SearchPath USUAL_PATH = new SearchPath(List.of("public"), SearchPath.EMPTY.role());

    private final SourcePreview source;
    private final RelationNamespace namespace;
    private final Catalog catalog;

    private Unserved(SourcePreview source) {
        this.source = source;
        Map<String, String> views =
                new HashMap<>(source.database().topic(SourceView.TOPIC).values());
        for (int i = 0; i < source.policies().size(); i++) {
            SourceView view = asView(source.policies().get(i), i);
            views.put(Long.toString(view.oid()), Json.text(view));
        }
        namespace = new RelationNamespace(
                source.tables(), source.database().withTopic(SourceView.TOPIC, Attributes.of(views)));
        catalog = namespace.catalog("", USUAL_PATH);
    }

    /** A line for each, with the reason. The functions of an extension share one. */
    public static List<String> in(SourcePreview source) {
        var all = new Unserved(source);
        List<String> lines = new ArrayList<>();
        List.of(all.views(), all.functions(), all.policies())
                .forEach(some -> some.stream().sorted().forEach(lines::add));
        return lines;
    }

    private List<String> views() {
        return SourceView.all(source.database()).stream()
                .map(SourceView::heading)
                .flatMap(view -> reading(view.namespace(), view.name()).stream()
                        .map(reason -> "view %s: %s".formatted(name(view.namespace(), view.name()), reason)))
                .toList();
    }

    private List<String> functions() {
        List<String> lines = new ArrayList<>();
        Map<String, Integer> ofExtensions = new HashMap<>();
        for (SourceFunction function : SourceFunction.all(source.database())) {
            function.extension()
                    .ifPresentOrElse(
                            extension -> ofExtensions.merge(extension, 1, Integer::sum),
                            () -> refusal(() ->
                                            Translator.checkCall(function, Conventions.usual(ZoneOffset.UTC), catalog))
                                    .ifPresent(reason ->
                                            lines.add("function %s: %s".formatted(signature(function), reason))));
        }
        ofExtensions.forEach(
                (extension, count) -> lines.add("functions of the extension %s: all %d".formatted(extension, count)));
        return lines;
    }

    private List<String> policies() {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < source.policies().size(); i++) {
            SourcePreview.Policy policy = source.policies().get(i);
            TableSchema table = namespace.views().table(policy.table()).orElseThrow();
            (policy.condition().isEmpty()
                            ? Optional.of("a lock kept it from being checked")
                            : reading(POLICIES, "p" + i))
                    .ifPresent(reason -> lines.add("policy %s on %s: %s"
                            .formatted(
                                    Quoting.identifierIfNeeded(policy.name()),
                                    name(table.namespace(), table.name()),
                                    reason)));
        }
        return lines;
    }

    private static SourceView asView(SourcePreview.Policy policy, int number) {
        var heading = new SourceView.Heading(
                POLICIES,
                "p" + number,
                List.of(new SourceView.Output("passes", "boolean", -1)),
                false,
                false,
                false,
                true);
        return new SourceView(0, -1L - number, heading, policy.condition().map(condition -> {
            SourceView.Input table = condition.inputs().stream()
                    .filter(input -> input.oid() == policy.table())
                    .findFirst()
                    .orElseThrow();
            return new SourceView.Definition(
                    condition
                            .query()
                            .map(test -> "SELECT true FROM %s WHERE %s"
                                    .formatted(name(table.namespace(), table.name()), test)),
                    condition.omission(),
                    condition.inputs(),
                    condition.calls(),
                    condition.ownRoutine());
        }));
    }

    private Optional<String> reading(String schema, String view) {
        return refusal(() -> {
            var _ = Translator.translate("TABLE " + name(schema, view), List.of(), ZoneOffset.UTC, catalog);
        });
    }

    /** The reason, without the words that name what was refused. An error that the source gives too is none. */
    private static Optional<String> refusal(Runnable translation) {
        try {
            translation.run();
            return Optional.empty();
        } catch (PgException e) {
            return Optional.of(String.valueOf(e.getMessage()).replaceFirst("^\\w+ \".*?\" cannot be \\w+ here: ", ""))
                    .filter(_ -> e.state() == SqlState.FEATURE_NOT_SUPPORTED
                            || e.state().code().startsWith("54"));
        }
    }

    private static String signature(SourceFunction function) {
        return function.signature().parameters().stream()
                .map(parameter -> parameter.type().name().replaceFirst("^enum\\(.*\\) ", ""))
                .collect(Collectors.joining(", ", name(function.namespace(), function.name()) + "(", ")"));
    }

    private static String name(String schema, String name) {
        return Quoting.identifierIfNeeded(schema) + "." + Quoting.identifierIfNeeded(name);
    }
}
