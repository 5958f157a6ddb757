package io.tidewater.table.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.Comment;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.ForeignKey;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.OwnedSequence;
import io.tidewater.table.schema.PartitionNumbers;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TablePartition;
import io.tidewater.table.schema.UnmirroredKinds;
import io.tidewater.table.shard.Likeness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Turns a further source's changes to its attributes into changes to the mirror's. Each topic that queries read is listed here,
 * and any other stays out. One thread calls it, from one resume of the source to the next.
 */
public final class Renaming {
    private static final Set<String> OF_EVERY_SOURCE = Set.of(
            SourceAccess.TOPIC, LostLog.TOPIC, "collations", "superseded", Description.TOPIC, SkippedPositions.TOPIC);

    private final SourceScope source;
    private final SqlNames names;
    private Attributes own = Attributes.NONE;
    private final DefinitionRenaming definitions;

    public Renaming(SourceScope source) {
        this.source = source;
        names = new SqlNames(source);
        definitions = new DefinitionRenaming(source, names);
    }

    /** The first change that is not an announcement must replace all attributes. */
    public AttributeChange inMirror(AttributeChange change) {
        Attributes before = own;
        own = change.applyTo(own);
        if (change.removed().isEmpty()) {
            Map<String, String> all = renamed(own.values());
            put(all, SourceAccess.TOPIC + "." + SourceAccess.SOURCES + "." + source.number(), source.label());
            return SourceAttributes.replacingAllOf(source.number(), Attributes.of(all));
        }
        Map<String, String> gone = new HashMap<>();
        change.removed().get().forEach(name -> before.get(name).ifPresent(value -> gone.put(name, value)));
        return new AttributeChange(
                Attributes.of(renamed(change.set().values())),
                Optional.of(List.copyOf(renamed(gone).keySet())));
    }

    private Map<String, String> renamed(Map<String, String> attributes) {
        Map<String, String> all = new TreeMap<>();
        attributes.forEach((name, value) -> entry(name, value).ifPresent(it -> put(all, it.getKey(), it.getValue())));
        return all;
    }

    private void put(Map<String, String> all, String name, String value) {
        all.put(name, value);
        all.put(SourceAttributes.twin(source.number(), name), "");
    }

    private Optional<Map.Entry<String, String>> entry(String name, String value) {
        String topic = head(name);
        String key = tail(name);
        if (source.isShard() && !OF_EVERY_SOURCE.contains(topic)) {
            return ofShard(topic, key, value);
        }
        return switch (topic) {
            case SourceView.TOPIC -> named(topic, oid(key), one(value, SourceView.class, definitions::view));
            case SourceFunction.TOPIC ->
                named(topic, oid(key), one(value, SourceFunction.class, definitions::function));
            case ColumnDomain.TOPIC ->
                named(topic, oid(key), each(value, ColumnDomain[].class, definitions::columnDomain));
            case ForeignKey.TOPIC -> named(topic, oid(key), each(value, ForeignKey[].class, this::foreignKey));
            case OwnedSequence.TOPIC -> named(topic, oid(key), each(value, OwnedSequence[].class, this::sequence));
            case "partitions" -> named(topic, oid(key), each(value, TablePartition[].class, this::partition));
            case Comment.TOPIC, PartitionNumbers.TOPIC -> named(topic, oid(key), value);
            case SourceDomain.TOPIC ->
                named(topic, names.inKey(key), one(value, SourceDomain.class, definitions::domain));
            case SourceType.TOPIC ->
                named(topic, names.inKey(key), one(value, SourceType.class, definitions::userType));
            case UnmirroredKinds.TOPIC -> named(topic, names.inKey(key), value);
            case AwaitedNames.TOPIC -> {
                String[] awaited = Json.parse(key.getBytes(UTF_8), String[].class);
                yield named(topic, Json.text(List.of(source.schema(awaited[0]), awaited[1])), value);
            }
            case SourceNames.TOPIC -> namesOf(topic, key, value);
            case "new_names" -> namesOf(topic + "." + writer(head(key)), tail(key), value);
            case SourceRoutine.TOPIC -> routinesOf(writer("0"), key, value);
            case "new_routines" -> routinesOf(writer(head(key)), tail(key), value);
            case "changed_domains" ->
                named(
                        topic + "." + writer(head(key)),
                        tail(key).startsWith("\"") ? names.inKey(tail(key)) : oid(tail(key)),
                        value);
            case SourceAccess.TOPIC ->
                new AccessRenaming(source, definitions)
                        .entry(key, value)
                        .flatMap(it -> named(topic, it.getKey(), it.getValue()));
            case LostLog.TOPIC -> named(topic, LostLog.FURTHER + "." + source.number() + "." + key, value);
            case "collations", "superseded", Description.TOPIC, SkippedPositions.TOPIC ->
                Optional.of(Map.entry(SourceAttributes.fact(source.number(), name), value));
            case SessionDefaults.TOPIC ->
                SessionDefaults.of(Attributes.of(Map.of(name, value)))
                        .flatMap(defaults -> Stream.of(defaults.database(), defaults.server())
                                .flatMap(settings -> Stream.ofNullable(settings.get(Convention.SEARCH_PATH.setting())))
                                .findFirst())
                        .map(path -> Map.entry(SourceAttributes.fact(source.number(), SourceAttributes.PATH), path));
            default -> Optional.empty();
        };
    }

    /** The first shard's definitions stand for all, so of another only what shows a difference is kept. */
    private Optional<Map.Entry<String, String>> ofShard(String topic, String key, String value) {
        byte[] json = value.getBytes(UTF_8);
        return switch (topic) {
            case SourceType.TOPIC -> named(SourceAttributes.fact(source.number(), topic), key, value);
            case SourceView.TOPIC -> {
                SourceView view = definitions.view(Json.parse(json, SourceView.class));
                yield Optional.of(Likeness.of(view).entry(source, topic + "." + key));
            }
            case SourceFunction.TOPIC -> {
                SourceFunction function = definitions.function(Json.parse(json, SourceFunction.class));
                yield Optional.of(Likeness.of(function).entry(source, topic + "." + key));
            }
            case SourceDomain.TOPIC ->
                Optional.of(
                        Likeness.of(key, Json.parse(json, SourceDomain.class)).entry(source, topic + "." + key));
            default -> Optional.empty();
        };
    }

    private Optional<Map.Entry<String, String>> namesOf(String topic, String schema, String value) {
        return SourceScope.isCatalog(schema) ? Optional.empty() : named(topic, source.schema(schema), value);
    }

    /** Other sources may have routines of the same name, so each has lists of its own. */
    private Optional<Map.Entry<String, String>> routinesOf(long writer, String name, String value) {
        return named(SourceRoutine.NEW.of(writer), name, each(value, SourceRoutine[].class, definitions::routine));
    }

    /** A number that no transaction of another source has. */
    private long writer(String transaction) {
        return -(Long.parseLong(transaction) * (SourceScope.MAX_NUMBER + 1) + source.number());
    }

    private String oid(String own) {
        return Long.toString(source.oid(Long.parseLong(own)));
    }

    private ForeignKey foreignKey(ForeignKey key) {
        return new ForeignKey(
                key.name(),
                key.columnIds(),
                source.oid(key.target()),
                key.targetColumnIds(),
                key.onUpdate(),
                key.onDelete(),
                key.match(),
                key.deferrable(),
                key.deferred(),
                key.validated());
    }

    private OwnedSequence sequence(OwnedSequence sequence) {
        Attributes row = sequence.catalog();
        return new OwnedSequence(row.with("schemaname", row.get("schemaname").map(source::schema)));
    }

    private TablePartition partition(TablePartition part) {
        return new TablePartition(
                source.oid(part.oid()),
                source.oid(part.parent()),
                source.schema(part.namespace()),
                part.name(),
                part.leaf(),
                part.columns(),
                part.bound(),
                part.ownOrder());
    }

    private static Optional<Map.Entry<String, String>> named(String topic, String key, String value) {
        return Optional.of(Map.entry(topic + "." + key, value));
    }

    private static <T> String one(String json, Class<T> type, UnaryOperator<T> renaming) {
        return Json.text(renaming.apply(Json.parse(json.getBytes(UTF_8), type)));
    }

    private static <T> String each(String json, Class<T[]> type, UnaryOperator<T> renaming) {
        return Json.text(DefinitionRenaming.each(List.of(Json.parse(json.getBytes(UTF_8), type)), renaming));
    }

    private static String head(String name) {
        return name.contains(".") ? name.substring(0, name.indexOf('.')) : name;
    }

    private static String tail(String name) {
        return name.substring(name.indexOf('.') + 1);
    }
}
