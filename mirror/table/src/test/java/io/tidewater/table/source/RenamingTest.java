package io.tidewater.table.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Comment;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.UnmirroredKinds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RenamingTest {
    private static final List<SourceScope> SOURCES =
            List.of(SourceScope.FIRST, new SourceScope(1, "a"), new SourceScope(2, "b"));

    /** The sources use the same oids and names, and replace all their attributes at each resume. */
    @Test
    void noSourceChangesTheAttributesOfAnother() {
        var random = new SplittableRandom(1);
        List<Renaming> renamings = SOURCES.stream().map(Renaming::new).toList();
        Attributes[] own = new Attributes[SOURCES.size()];
        Attributes mirror = Attributes.NONE;
        for (int step = 0; step < 500; step++) {
            int source = random.nextInt(own.length);
            Map<String, String> comments = new HashMap<>();
            random.ints(3, 0, 6)
                    .forEach(oid -> comments.put(
                            "comments." + oid, Json.text(List.of(new Comment(0, "c" + random.nextInt(3))))));
            Attributes next = Attributes.of(comments);
            AttributeChange change = own[source] == null || random.nextInt(5) == 0
                    ? AttributeChange.replacingAll(next)
                    : AttributeChange.between(own[source], next);
            own[source] = next;
            mirror = (source == 0 ? change : renamings.get(source).inMirror(change)).applyTo(mirror);

            for (SourceScope each : SOURCES) {
                for (int oid = 0; oid < 6; oid++) {
                    assertThat(Comment.of(mirror, each.oid(oid)))
                            .as("%s after step %d", each, step)
                            .isEqualTo(
                                    Comment.of(Objects.requireNonNullElse(own[each.number()], Attributes.NONE), oid));
                }
            }
        }
        for (int source : List.of(1, 2)) {
            mirror = SourceAttributes.replacingAllOf(source, Attributes.NONE).applyTo(mirror);
        }
        assertThat(mirror).isEqualTo(own[0]);
    }

    @Test
    void aSchemaOfTheFirstSourceLeavesItsNamesakesAttributesAlone() {
        String topic = UnmirroredKinds.TOPIC;
        Attributes mirror = new Renaming(SOURCES.get(1))
                .inMirror(AttributeChange.replacingAll(Attributes.of(Map.of(topic + ".\"public\".\"t\"", "further"))))
                .applyTo(Attributes.NONE);
        Attributes clashing = Attributes.of(Map.of(topic + ".\"a\".\"t\"", "first"));
        assertThat(mirror.values()).containsKeys(clashing.values().keySet().toArray(String[]::new));

        for (AttributeChange change : List.of(
                AttributeChange.between(Attributes.NONE, clashing),
                AttributeChange.between(clashing, Attributes.NONE),
                AttributeChange.replacingAll(clashing))) {
            assertThat(change.applyTo(mirror)).as("%s", change).isEqualTo(mirror);
        }
    }

    @Test
    void aSourceGetsItsTableBackAsItDescribedIt() {
        var level = new Column(
                1,
                "level",
                ColumnType.other("enum('x') \"position\".level"),
                false,
                Optional.empty(),
                Attributes.of(Map.of("collation", "12345")));
        var table =
                new TableSchema(7, 1, "sales", "t", List.of(level), List.of(1), Attributes.of(Map.of("oid", "16400")));
        var renaming = new TableRenaming(SOURCES.getLast());

        TableSchema renamed = renaming.inMirror(table);

        assertThat(renamed.namespace()).isEqualTo("b_sales");
        assertThat(renamed.columns().getFirst().type().sourceName()).isEqualTo("enum('x') b_position.level");
        assertThat(SourceView.oidOf(renamed).map(SourceScope::ofOid)).contains(2);
        assertThat(renaming.atSource(renamed)).isEqualTo(table);
    }
}
