package io.tidewater.postgres.schema;

import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a notice says of one function.
 *
 * @param function empty if it is gone
 * @param keepsBody whether the one that the mirror has still holds
 */
public record FunctionChange(long oid, Optional<SourceFunction> function, boolean keepsBody) {
    /** Returns the oids of the functions that must be described again. */
    public static List<Long> apply(List<FunctionChange> changes, MirrorCatalog catalog) {
        Attributes before = catalog.database();
        Map<String, String> all =
                new HashMap<>(before.topic(SourceFunction.TOPIC).values());
        List<Long> doubted = new ArrayList<>();
        for (FunctionChange change : changes) {
            Optional<SourceFunction> now = change.outcome(before);
            all.compute(Long.toString(change.oid), (_, _) -> now.map(Json::text).orElse(null));
            now.filter(SourceFunction::isDoubted).ifPresent(it -> doubted.add(it.oid()));
        }
        catalog.learn(new Notice.Learned(SourceFunction.TOPIC, Attributes.of(all)));
        StoredGenerations.checkAfterFunctionsChanged(catalog, before);
        return doubted;
    }

    /** What may be made of it if it may be forged: unless it says nothing new, calls that may mean the function must wait. */
    public FunctionChange unproven(Attributes database) {
        Optional<SourceFunction> known = SourceFunction.find(database, oid);
        return outcome(database).equals(known)
                ? this
                : new FunctionChange(oid, function.or(() -> known).map(it -> it.doubted(oid)), false);
    }

    private Optional<SourceFunction> outcome(Attributes database) {
        return keepsBody
                ? function.map(it -> it.with(SourceFunction.find(database, oid).flatMap(SourceFunction::body)))
                : function;
    }
}
