package io.tidewater.postgres.audit;

import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.schema.AwaitedNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Lists the name that unseen DDL gave a relation among the {@link AwaitedNames}, until its description has come. */
final class NewNames {
    private record Name(String schema, String name) {}

    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final Map<Name, BooleanSupplier> awaited = new HashMap<>();

    NewNames(MirrorCatalog catalog, Receipts receipts) {
        this.catalog = catalog;
        this.receipts = receipts;
    }

    /** @param schema its oid */
    void await(long schema, String name, BooleanSupplier isUndescribed) {
        receipts.link()
                .query(
                        "SELECT nspname FROM pg_namespace WHERE oid = ?::oid AND @mirror@.is_convertible(nspname)",
                        row -> row.getString(1),
                        schema)
                .forEach(found -> await(found, name, isUndescribed));
    }

    void await(String schema, String name, BooleanSupplier isUndescribed) {
        AwaitedNames names = AwaitedNames.of(catalog.database());
        if (!names.contains(schema, name)) {
            awaited.put(new Name(schema, name), isUndescribed);
            publish(names.with(schema, name));
        }
    }

    void beforeCommit() {
        for (var it : List.copyOf(awaited.entrySet())) {
            Name name = it.getKey();
            if (!it.getValue().getAsBoolean()) {
                awaited.remove(name);
                publish(AwaitedNames.of(catalog.database()).without(name.schema(), name.name()));
            }
        }
    }

    private void publish(AwaitedNames names) {
        catalog.learn(new Notice.Learned(AwaitedNames.TOPIC, names.names()));
    }
}
