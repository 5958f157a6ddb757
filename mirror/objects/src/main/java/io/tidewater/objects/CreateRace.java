package io.tidewater.objects;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Every promise rests on only one of two writers creating a key. Some services that call themselves S3 ignore the condition,
 * and others test it apart from the write, which only writers that come at once can show.
 */
public final class CreateRace {
    private static final int ROUNDS = 4;
    private static final int KEYS_PER_ROUND = 6;
    private static final List<List<Byte>> IN_TURN = List.of(List.of((byte) 1), List.of((byte) 2));
    private static final List<List<Byte>> AT_ONCE = List.of(List.of((byte) 1, (byte) 2));

    private CreateRace() {}

    /** @throws UserError if a key of the store, which users know by that name, got a second writer's bytes */
    public static void requireOneWinner(Environment environment, ObjectStore store, String name) {
        boolean sound = hasOneWinner(environment, store, IN_TURN);
        for (int round = 0; sound && round < ROUNDS; round++) {
            sound = !environment
                    .inParallel(
                            Collections.nCopies(KEYS_PER_ROUND, AT_ONCE),
                            turns -> hasOneWinner(environment, store, turns))
                    .contains(false);
        }
        if (!sound) {
            throw new UserError(
                    "%s lets two writers create one object despite If-None-Match, so it cannot hold a mirror."
                            .formatted(name));
        }
    }

    /** @param turns the byte of each writer, grouped with those who come at once */
    private static boolean hasOneWinner(Environment environment, ObjectStore store, List<List<Byte>> turns) {
        String key = "probe-" + environment.newId();
        // A writer whose reply was lost finds its own object, so there may be no known winner.
        Set<Byte> winners = ConcurrentHashMap.newKeySet();
        for (List<Byte> writers : turns) {
            var _ = environment.inParallel(writers, writer -> {
                CreateResult result = Retries.call(
                        environment,
                        () -> store.create(key, new byte[] {writer}).definite());
                return result instanceof CreateResult.Created && winners.add(writer);
            });
        }
        boolean kept = Retries.call(environment, () -> store.get(key))
                .filter(bytes -> winners.stream().allMatch(writer -> writer == bytes[0]))
                .isPresent();
        Retries.call(environment, () -> {
            store.delete(key);
            return key;
        });
        return kept;
    }
}
