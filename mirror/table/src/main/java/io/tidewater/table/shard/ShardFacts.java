package io.tidewater.table.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** What the shards' databases say of their columns' collations and types, as far as it decides whether two columns are alike. */
final class ShardFacts {
    private static final String COLLATIONS = "collations.list";

    private final Map<Integer, Attributes> facts = new HashMap<>();
    private final Map<Integer, Map<Long, String>> recipes = new HashMap<>();

    ShardFacts(Attributes database) {
        for (SourceScope shard : Shards.of(database)) {
            UnaryOperator<String> name = fact -> SourceAttributes.fact(shard.number(), fact);
            facts.put(
                    shard.number(),
                    Attributes.NONE
                            .withTopic(SourceType.TOPIC, database.topic(name.apply(SourceType.TOPIC)))
                            .with(COLLATIONS, database.get(name.apply(COLLATIONS))));
        }
    }

    boolean isLike(ShardFacts other) {
        return facts.equals(other.facts);
    }

    /** Equal for two columns only if they are known to have the same collation. */
    String collation(int shard, Column column) {
        return column.attributes()
                .get("collation")
                .map(Long::valueOf)
                .map(id -> TableRenaming.isCommonCollation(id)
                        ? id.toString()
                        : recipes.computeIfAbsent(shard, this::readRecipes).getOrDefault(id, "unknown in " + shard))
                .orElse("");
    }

    private Map<Long, String> readRecipes(int shard) {
        Map<Long, String> byId = new HashMap<>();
        of(shard).get(COLLATIONS).ifPresent(list -> {
            try (var in = new GZIPInputStream(
                    new ByteArrayInputStream(Base64.getDecoder().decode(list)))) {
                Json.parse(in.readAllBytes(), JsonNode.class)
                        .forEach(it -> byId.put(
                                it.path("id").asLong(), it.path("recipe").toString()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return byId;
    }

    /** For a column of a composite or a range, one such type that two shards define otherwise. Its own may hold any other. */
    Optional<String> unlikeType(ColumnType type, int shard, int other) {
        Map<String, String> own = of(shard).topic(SourceType.TOPIC).values();
        Map<String, String> theirs = of(other).topic(SourceType.TOPIC).values();
        String name = SharedTypes.withoutLabels(type).replace("\"", "").replace("[]", "");
        boolean isMadeOfOthers = own.entrySet().stream()
                .anyMatch(it -> it.getKey().replace("\"", "").equals(name)
                        && !parts(it.getValue()).isEmpty());
        return own.entrySet().stream()
                .filter(it -> isMadeOfOthers && theirs.containsKey(it.getKey()))
                .filter(it -> !parts(it.getValue()).equals(parts(requireNonNull(theirs.get(it.getKey())))))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private static List<String> parts(String json) {
        SourceType type = Json.parse(json.getBytes(UTF_8), SourceType.class);
        return Stream.concat(
                        type.fields().orElse(List.of()).stream()
                                .map(it -> it.name() + " " + it.type() + " " + it.modifier()),
                        type.bounds().stream())
                .toList();
    }

    private Attributes of(int shard) {
        return facts.getOrDefault(shard, Attributes.NONE);
    }
}
