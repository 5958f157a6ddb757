package io.tidewater.store.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.consensus.Entry;
import io.tidewater.store.namespace.Outcome.Verdict;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands that arrive twice, or late. */
class NamespaceTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private Namespace namespace = new Namespace(Namespace.Image.EMPTY);

    @Test
    void aRepeatedPutNeverBringsBackADeletedObject() {
        StoredObject object = upload("a");
        assertThat(put(object)).isEqualTo(Verdict.DONE);
        namespace.apply(new Command.Delete("a", object.blob()));
        namespace = new Namespace(Json.parse(Json.bytes(namespace.image()), Namespace.Image.class));
        assertThat(put(object)).isEqualTo(Verdict.DONE);
        namespace.apply(new Command.StartGeneration(Namespace.OPEN_GENERATIONS));
        assertThat(put(object)).isEqualTo(Verdict.VOID);
        assertThat(lookup("a")).isNull();
    }

    @Test
    void aVoterRecallsOnlyAnObjectThatNoEntryInItsLogMayChange() {
        var voter = new NamespaceMachine();
        StoredObject object = upload("a");
        byte[] key = {'a'};
        assertThat(voter.recall(key, List.of())).isEmpty();
        var _ = voter.apply(logged(new Command.Put(object, true, null)));

        assertThat(voter.recall(key, List.of(logged(new Command.Put(upload("b"), true, null)))))
                .contains(Codec.encode(object));
        assertThat(voter.recall(key, List.of(logged(new Command.Put(upload("a"), false, null)))))
                .isEmpty();
        assertThat(voter.recall(key, List.of(logged(new Command.Delete("a", object.blob())))))
                .isEmpty();
    }

    @Test
    void aRefusedPutStaysRefusedAfterItsKeyIsFreed() {
        StoredObject winner = upload("a");
        StoredObject loser = upload("a");
        put(winner);
        assertThat(put(loser)).isEqualTo(Verdict.REFUSED);
        assertThat(dead(winner, loser)).containsExactly(loser.blob());
        namespace.apply(new Command.Delete("a", winner.blob()));
        assertThat(put(loser)).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void aRepeatedDeleteSparesALaterObject() {
        StoredObject first = upload("a");
        StoredObject second = upload("a");
        put(first);
        namespace.apply(new Command.Delete("a", first.blob()));
        put(second);
        namespace.apply(new Command.Delete("a", first.blob()));
        assertThat(lookup("a")).isEqualTo(second);
    }

    @Test
    void bytesAreDeadOnlyOnceTheirUploadIsVoid() {
        StoredObject stalled = upload("a");
        namespace.apply(new Command.StartGeneration(Namespace.OPEN_GENERATIONS - 1));
        assertThat(dead(stalled)).isEmpty();
        namespace.apply(new Command.StartGeneration(Namespace.OPEN_GENERATIONS));
        assertThat(dead(stalled)).containsExactly(stalled.blob());
        assertThat(put(stalled)).isEqualTo(Verdict.VOID);
    }

    @Test
    void aLateListingCannotNameACopyThatWasDropped() {
        StoredObject object = upload("a");
        put(object);
        namespace.apply(new Command.SetHolder(object.blob(), 0, "n3", null, false));
        namespace.apply(new Command.SetHolder(object.blob(), 0, "n3", null, true));
        assertThat(lookup("a").holders()).containsExactly("n1", "n2");
    }

    @Test
    void aCopyCountsOnlyForTheRunThatHasItsNodesName() {
        Run old = run(1);
        List.of("n1", "n2", "n3").forEach(node -> join(node, old));
        Run next = run(2);
        assertThat(join("n2", next)).isTrue();
        Map<String, Run> runs = Map.of("n1", old, "n2", old, "n3", old);
        StoredObject two = upload("two");
        StoredObject three = upload("three").heldBy(List.of("n1", "n2", "n3"));

        assertThat(namespace.apply(new Command.Put(two, true, runs)).verdict()).isEqualTo(Verdict.UNDERCOPIED);
        assertThat(namespace.apply(new Command.Put(three, true, runs)).verdict())
                .isEqualTo(Verdict.DONE);
        int revision = lookup("three").revision();
        namespace.apply(new Command.SetHolder(three.blob(), revision, "n2", old, true));

        assertThat(lookup("two")).isNull();
        assertThat(lookup("three").holders()).containsExactly("n1", "n3");
        namespace.apply(new Command.SetHolder(three.blob(), revision, "n2", next, true));
        assertThat(lookup("three").holders()).contains("n2");
    }

    @Test
    void aLateOrRivalJoinDoesNotTakeTheNameBack() {
        Run old = run(1);
        Run next = run(2);
        join("n1", old);
        join("n1", next);
        namespace = new Namespace(Json.parse(Json.bytes(namespace.image()), Namespace.Image.class));

        assertThat(join("n1", old)).isFalse();
        assertThat(join("n1", run(2))).isFalse();
        assertThat(join("n1", null)).isFalse();
        assertThat(join("n1", next)).isTrue();
    }

    @Test
    void whatWasLoggedWithoutRunsIsAppliedAsItWas() {
        StoredObject object = upload("a");
        List.of(
                        "{'@type':'Join','node':'n3','host':'h','port':1}",
                        "{'@type':'Put','object':%s,'if_absent':true}".formatted(Json.text(object)),
                        "{'@type':'SetHolder','blob':'%s','revision':0,'node':'n3','holds':true}"
                                .formatted(object.blob()))
                .forEach(json ->
                        namespace.apply(Codec.decode(json.replace('\'', '"').getBytes(UTF_8), Command.class)));

        assertThat(lookup("a").holders()).containsExactly("n1", "n2", "n3");
        assertThat(join("n3", run(1))).isTrue();
    }

    @Test
    void copiesSpreadEvenlyAndANewNodeTakesOnlyItsShare() {
        IntStream.rangeClosed(1, 23)
                .forEach(node -> namespace.apply(new Command.Join("store-" + node, "h", node, null)));
        Membership before = namespace.membership();
        namespace.apply(new Command.Join("store-24", "h", 24, null));
        int[] copies = new int[24];
        for (int i = 0; i < 24_000; i++) {
            BlobId blob = upload("").blob();
            List<String> homes = namespace.membership().homes(blob);
            homes.forEach(node -> copies[Integer.parseInt(node.substring("store-".length())) - 1]++);
            assertThat(before.homes(blob))
                    .containsAll(homes.stream()
                            .filter(node -> !node.equals("store-24"))
                            .toList());
        }
        assertThat(IntStream.of(copies)).allMatch(count -> Math.abs(count - 3000) < 200);
    }

    @Test
    void queuesKeptThroughChangesOfMembersEqualThoseBuiltAfresh() {
        for (int step = 0; step < 300; step++) {
            String node = "n" + random.nextInt(6);
            put(upload("k" + step));
            namespace.apply(
                    switch (random.nextInt(4)) {
                        case 0 -> new Command.MarkAbsent(node);
                        case 1 -> random.nextBoolean() ? new Command.Drain(node) : new Command.CancelDrain(node);
                        default -> new Command.Join(node, "h", 1, null);
                    });
            var afresh = new Namespace(namespace.image());
            var moves = new Query.Moves(node, BlobId.FIRST, 1000);
            assertThat(namespace.summary()).isEqualTo(afresh.summary());
            assertThat(namespace.answer(moves)).isEqualTo(afresh.answer(moves));
        }
    }

    private static Entry logged(Command command) {
        return new Entry(1, 1, ByteBuffer.wrap(Codec.encode(command)));
    }

    private Run run(long number) {
        return new Run(number, new UUID(0, random.nextLong()));
    }

    private boolean join(String node, Run run) {
        return namespace.apply(new Command.Join(node, "h", 1, run)).isDone();
    }

    private StoredObject upload(String key) {
        var blob = new BlobId(new UUID(random.nextLong(), random.nextLong()), 0);
        return new StoredObject(key, blob, 1, "", 0, List.of("n1", "n2"), 0);
    }

    private Verdict put(StoredObject object) {
        return namespace.apply(new Command.Put(object, true, null)).verdict();
    }

    private StoredObject lookup(String key) {
        return ((Query.Found) namespace.answer(new Query.Lookup(List.of(key))))
                .objects()
                .get(key);
    }

    private List<BlobId> dead(StoredObject... objects) {
        var blobs = List.of(objects).stream().map(StoredObject::blob).toList();
        return ((Query.Inspection) namespace.answer(new Query.Inspect(blobs, null))).dead();
    }
}
