package io.tidewater.postgres.access;

import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.access.SourceAccess;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the newest look as a bulletin if no commit publishes it soon, whatever holds the commits up. While none is
 * published it has the look renewed, so that query nodes go on trusting it.
 */
public final class AccessCourier {
    private static final Logger LOG = LoggerFactory.getLogger(AccessCourier.class);
    private static final Duration ROUND = Duration.ofMillis(500);
    private static final int ROUNDS_BEFORE_POSTING = 3;

    private static final int ROUNDS_PER_RENEWAL = 10;

    /** Query nodes serve a commit a little after it is published. */
    private static final int ROUNDS_BEFORE_WITHDRAWING = 10;

    private final AccessWatch watch;
    private final AccessRecorder recorder;
    private final AccessBulletins bulletins;
    private final Environment environment;

    /** The number of the newest bulletin in the store, or 0. */
    private long posted;

    /** It must be made before the first look, which has to outrank what an earlier capture has posted. */
    public AccessCourier(AccessWatch watch, AccessRecorder recorder, ObjectStore store, Environment environment) {
        this.watch = watch;
        this.recorder = recorder;
        this.environment = environment;
        bulletins = new AccessBulletins(store, environment);
        posted = bulletins.numbers().stream().max(Long::compare).orElse(0L);
        watch.outrank(posted);
    }

    /** Runs until it is interrupted. */
    public void run(LongSupplier publishedPosition) {
        for (long behind = 0, level = 0, still = 0, position = 0; ; environment.sleep(ROUND)) {
            long published = publishedPosition.getAsLong();
            still = published == position ? still + 1 : 0;
            position = published;
            if (still > 0 && still % ROUNDS_PER_RENEWAL == 0) {
                watch.renew();
            }
            Optional<AccessWatch.Look> unpublished =
                    watch.last().filter(look -> !recorder.isRecordedBy(published, look));
            behind = unpublished.isPresent() ? behind + 1 : 0;
            level = unpublished.isEmpty() && watch.last().isPresent() ? level + 1 : 0;
            try {
                if (behind >= ROUNDS_BEFORE_POSTING) {
                    unpublished.filter(look -> look.number() > posted).ifPresent(this::post);
                } else if (level >= ROUNDS_BEFORE_WITHDRAWING && posted > 0) {
                    bulletins.withdrawThrough(posted);
                    posted = 0;
                }
            } catch (StoreException e) {
                LOG.debug("The source's privileges could not be stored", e);
            }
        }
    }

    private void post(AccessWatch.Look look) {
        bulletins.post(new Bulletin(
                look.number(),
                environment.now().toEpochMilli(),
                look.entries().with(SourceAccess.IDENTITY, Optional.of(recorder.identity()))));
        posted = look.number();
    }
}
