package io.tidewater.table.state;

import com.google.common.collect.ImmutableMap;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.TableSchema;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.pcollections.TreePMap;

/** The names that tables have given up. A feed is read by name, so the next table to take one inherits its readers. */
public record VacatedNames(TreePMap<String, Vacancy> byName) {
    public static final VacatedNames NONE = new VacatedNames(TreePMap.empty());

    /** Past so many, the half with the oldest entries is forgotten. */
    private static final int MAX_NAMES = 10_000;

    /**
     * @param lastEntry the newest that the table's feed had under the name
     * @param since the commit that gave the name up
     * @param unwatched whether the table may have had changes under the name since
     */
    public record Vacancy(int tableId, Commit lastEntry, Commit since, boolean unwatched) {
        public Vacancy(int tableId, Commit lastEntry, Commit since) {
            this(tableId, lastEntry, since, false);
        }
    }

    public VacatedNames plus(TableSchema name, Vacancy vacancy) {
        TreePMap<String, Vacancy> kept = byName.size() < MAX_NAMES
                ? byName
                : byName.minusAll(byName.entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                it -> it.getValue().lastEntry().position().value()))
                        .limit(MAX_NAMES / 2)
                        .map(Map.Entry::getKey)
                        .toList());
        return new VacatedNames(kept.plus(key(name), vacancy));
    }

    Optional<Vacancy> find(TableSchema name) {
        return Optional.ofNullable(byName.get(key(name)));
    }

    VacatedNames map(UnaryOperator<Vacancy> change) {
        var changed = new TreeMap<>(byName);
        changed.replaceAll((_, vacancy) -> change.apply(vacancy));
        return new VacatedNames(TreePMap.fromSortedMap(changed));
    }

    VacatedNames minus(TableSchema name) {
        return new VacatedNames(byName.minus(key(name)));
    }

    private static String key(TableSchema table) {
        return table.namespace() + '\0' + table.name();
    }

    void writeTo(ByteOutput out) {
        out.writeList(byName.entrySet(), name -> {
            out.writeString(name.getKey());
            out.writeVarLong(name.getValue().tableId());
            name.getValue().lastEntry().writeTo(out);
            name.getValue().since().writeTo(out);
        });
    }

    void writeUnwatchedTo(ByteOutput out) {
        byName.values().forEach(vacancy -> out.writeBoolean(vacancy.unwatched));
    }

    VacatedNames withUnwatchedFrom(ByteInput in) {
        return map(it -> new Vacancy(it.tableId, it.lastEntry, it.since, in.readBoolean()));
    }

    static VacatedNames readFrom(ByteInput in) {
        return new VacatedNames(TreePMap.from(ImmutableMap.copyOf(in.readList(() ->
                Map.entry(in.readString(), new Vacancy(in.readVarInt(), Commit.readFrom(in), Commit.readFrom(in)))))));
    }
}
