package io.tidewater.query.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Relation;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.MemoryStore;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedIdsTest {
    private static final int ALONE = Grants.OWN_IDS.lowerEndpoint();
    private static final int OF_A_COPY = ALONE + 1;
    private static final int SHARED = ALONE + 2;
    private static final int OF_A_DROPPED_VIEW = ALONE + 3;
    private static final int OF_A_SCHEMA = ALONE + 4;
    private static final int NEXT = ALONE + 5;

    private final MemoryStore store = new MemoryStore();
    private final AccessStore users = new AccessStore(store, Environment.SYSTEM);
    private final OwnObjectLog views = new OwnObjectLog(store, Environment.SYSTEM);

    @Test
    void onlyTheGrantsThatMayMeanEitherEndAndNoIdIsSharedAgain() {
        views.update(_ -> new OwnObjects(
                NEXT,
                List.of(new OwnSchema(OF_A_SCHEMA, "m", Optional.empty(), Optional.empty())),
                List.of(view(ALONE), view(OF_A_COPY), view(SHARED)),
                List.of()));
        grant(Set.of(ALONE, OF_A_COPY, SHARED, OF_A_DROPPED_VIEW, OF_A_SCHEMA, NEXT));
        List<Integer> ofNewTables = List.of(SHARED, OF_A_DROPPED_VIEW, OF_A_SCHEMA, NEXT);
        var ids = new SharedIds(
                Stream.concat(
                                Stream.of(table(OF_A_COPY, 1)),
                                ofNewTables.stream().map(id -> table(id, id)))
                        .toList(),
                List.of());

        ids.part(users, views);

        OwnObjects own = views.current();
        assertThat(ofNewTables).filteredOn(granted()::contains).containsExactly(OF_A_SCHEMA, NEXT);
        assertThat(own.views()).map(view -> granted().contains(view.id())).containsExactly(true, true, false);
        assertThat(own.views()).map(StoredView::id).doesNotContain(OF_A_COPY, SHARED);
        assertThat(ofNewTables)
                .doesNotContain(own.nextId(), own.schemas().getFirst().id());

        grant(Set.of(SHARED));
        ids.part(users, views);
        assertThat(granted()).containsExactly(SHARED);
    }

    @Test
    void theGrantOfATableThatHasLeftOpensNoViewAndTheReverse() {
        views.update(_ -> new OwnObjects(NEXT, List.of(), List.of(view(ALONE), view(SHARED)), List.of()));
        grant(Set.of(ALONE, SHARED, NEXT));

        new SharedIds(List.of(table(Grants.OWN_IDS.upperEndpoint() + 1, 1)), List.of()).part(users, views);

        OwnObjects own = views.current();
        assertThat(own.views()).map(view -> granted().contains(view.id())).containsExactly(true, false);
        assertThat(granted()).doesNotContain(own.nextId());
        assertThat(own.views()).map(StoredView::id).doesNotContain(SHARED);
    }

    @Test
    void aGrantOfAFeedThatMayMeanEitherEndsToo() {
        views.update(_ -> new OwnObjects(NEXT, List.of(), List.of(view(ALONE), view(SHARED)), List.of()));
        Selection feeds = Selection.ofTables(Set.of(1, SHARED));
        users.update(list -> list.with(new User(new UUID(0, 1), "ana", "", "", new Grants(Selection.NONE, feeds))));

        new SharedIds(List.of(table(1, 1), table(SHARED, SHARED)), List.of()).part(users, views);

        assertThat(users.refresh().user("ana").orElseThrow().grants().feeds().tableIds())
                .containsExactly(1);
    }

    private void grant(Set<Integer> ids) {
        users.update(list -> list.with(
                new User(new UUID(0, 1), "ana", "", "", new Grants(Selection.ofTables(ids), Selection.NONE))));
    }

    private Set<Integer> granted() {
        return users.refresh().user("ana").orElseThrow().grants().tables().tableIds();
    }

    private static StoredView view(int id) {
        var query = new StoredView.Query(
                "SELECT 1",
                List.of("a"),
                List.of(),
                List.of(),
                PortableTimes.of(Conventions.usual(ZoneOffset.UTC).times()),
                false,
                false);
        return new StoredView(id, new Relation.Name("m", "v" + id), true, query, Map.of());
    }

    private static TableSchema table(int id, int firstId) {
        var key = new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false);
        return new TableSchema(
                id,
                1,
                "public",
                "t" + id,
                List.of(key),
                List.of(1),
                Attributes.of(Map.of(Grants.FIRST_ID, String.valueOf(firstId))));
    }
}
