package io.tidewater.table.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The source's functions, views and domains at one position. Entries are parsed when first used. Any thread may call. */
public final class Definitions {
    public static final Definitions NONE = new Definitions(Attributes.NONE);

    private final Attributes entries;
    private final Supplier<ImmutableListMultimap<String, SourceFunction>> functions;

    public Definitions(Attributes database) {
        entries = Attributes.NONE
                .withTopic(SourceFunction.TOPIC, database.topic(SourceFunction.TOPIC))
                .withTopic(SourceView.TOPIC, database.topic(SourceView.TOPIC))
                .withTopic(SourceDomain.TOPIC, database.topic(SourceDomain.TOPIC))
                .withTopic(SourceDomain.CHANGED.prefix(), database.topic(SourceDomain.CHANGED.prefix()));
        functions = Suppliers.memoize(() -> Multimaps.index(SourceFunction.all(entries), SourceFunction::name));
    }

    Attributes entries() {
        return entries;
    }

    public List<SourceFunction> functions() {
        return functions.get().values().asList();
    }

    /** Those of this name in any schema. */
    public List<SourceFunction> functions(String name) {
        return functions.get().get(name);
    }

    public Optional<SourceFunction> function(long oid) {
        return SourceFunction.find(entries, oid);
    }

    public Optional<SourceDomain> domain(String schema, String name) {
        return SourceDomain.find(entries, schema, name);
    }

    public Optional<SourceView> view(long oid) {
        return SourceView.find(entries, oid);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Definitions that && entries.equals(that.entries);
    }

    @Override
    public int hashCode() {
        return entries.hashCode();
    }
}
