package io.tidewater.table.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.testkit.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessStoreTest {
    private final MemoryStore store = new MemoryStore();

    @Test
    void aChangeThatLosesARaceIsMadeAgainOnTheWinnersList() {
        var raced = new AtomicBoolean();

        open().update(list -> {
            if (!raced.getAndSet(true)) {
                open().update(other -> other.with(user("ben")));
            }
            return list.with(user("ana"));
        });

        assertThat(open().refresh().users()).map(User::name).containsExactly("ana", "ben");
    }

    @Test
    void aReaderThatMissedSeveralChangesFindsTheLast() {
        AccessStore reader = open();
        assertThat(reader.refresh()).isEqualTo(AccessList.EMPTY);
        User ana = user("ana");

        open().update(list -> list.with(user("ben")));
        open().update(list -> list.with(ana));
        open().update(list -> list.without("ben"));

        assertThat(reader.refresh().users()).containsExactly(ana);
        assertThat(reader.current().userWithToken("token of ana")).contains(ana);
        assertThat(reader.current().userWithToken("token of ben")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void noLostObjectHidesAUserOrBringsOneBack(int lost) {
        AccessStore running = open();
        open().update(list -> list.with(user("ana")));
        open().update(list -> list.with(user("ben")));
        assertThat(running.refresh().users()).hasSize(2);
        open().update(list -> list.without("ben"));
        List<ObjectInfo> objects = store.list("access/", "", 10);
        store.delete(objects.get(lost % objects.size()).key());

        assertThat(running.refresh().users()).map(User::name).containsExactly("ana");
        assertThat(open().refresh().users()).map(User::name).containsExactly("ana");
        open().update(list -> list.without("ana"));
        assertThat(running.refresh().users()).isEmpty();
    }

    @Test
    void aRunningNodePutsBackBothObjectsOfTheNewestChange() {
        AccessStore running = open();
        open().update(list -> list.with(user("ana")).with(user("ben")));
        open().update(list -> list.without("ben"));
        running.refresh();
        store.list("access/", "access/000000000002", 10).forEach(object -> store.delete(object.key()));

        running.refresh();

        assertThat(open().refresh().users()).map(User::name).containsExactly("ana");
        open().update(list -> list.without("ana"));
        assertThat(running.refresh().users()).isEmpty();
    }

    @Test
    void itPutsNothingIntoABucketThatWasEmptied() {
        AccessStore running = open();
        open().update(list -> list.with(user("ana")));
        running.refresh();
        store.list("", "", 10).forEach(object -> store.delete(object.key()));

        running.refresh();

        assertThat(store.list("", "", 10)).isEmpty();
    }

    @Test
    void aNodesFolderRepeatsLostRevocationsButNoLostGrant(@TempDir Path folder) {
        User ana = user("ana").withGrants(tables(1, 2));
        open().update(list -> list.with(ana).with(user("ben")));
        open().update(list ->
                list.without("ben").with(ana.withGrants(tables(2, 3))).with(user("cy")));
        startNode(folder);
        store.list("access/", "access/000000000002", 10).forEach(object -> store.delete(object.key()));

        assertThat(startNode(folder).users()).containsExactly(ana.withGrants(tables(2)));
        assertThat(open().refresh().users()).containsExactly(ana.withGrants(tables(2)));
    }

    @Test
    void anOldFolderUndoesNoLaterChange(@TempDir Path folder) {
        open().update(list -> list.with(user("ana")));
        open().update(list -> list.with(user("ben")));
        open().update(list -> list.without("ana"));
        startNode(folder);
        store.list("access/", "access/000000000002", 10).forEach(object -> store.delete(object.key()));
        open().update(list -> list.with(user("cy")));

        assertThat(startNode(folder).users()).map(User::name).containsExactly("ana", "cy");
    }

    private AccessList startNode(Path folder) {
        Environment atOnce = Environment.onThreads(MoreExecutors.newDirectExecutorService(), Environment.SYSTEM.cpu());
        return new AccessStore(store, atOnce, Optional.of(folder.resolve("users"))).refresh();
    }

    private static Grants tables(Integer... ids) {
        return new Grants(Selection.ofTables(Set.of(ids)), Selection.NONE);
    }

    @Test
    void aGrantOfFormatOneCoversFeedsToo() {
        store.create("access/000000000001", """
                {"format":1,"number":1,"id":"00000000-0000-0000-0000-000000000001","list":{"users":[
                {"id":"00000000-0000-0000-0000-000000000002","name":"ana","password_verifier":"","token_digest":"",
                "grants":{"all_tables":false,"table_ids":[7]}}]}}""".getBytes(UTF_8));
        Selection seventh = Selection.ofTables(Set.of(7));

        open().update(list -> list.with(user("ben")));

        assertThat(open().refresh().user("ana")).map(User::grants).contains(new Grants(seventh, seventh));
    }

    private AccessStore open() {
        return new AccessStore(store, Environment.SYSTEM);
    }

    private static User user(String name) {
        return new User(
                UUID.randomUUID(),
                name,
                "",
                User.digest("token of " + name),
                new Grants(new Selection(false, Set.of("sales"), Set.of(3, 1)), Selection.ALL));
    }
}
