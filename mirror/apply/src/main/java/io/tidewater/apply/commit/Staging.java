package io.tidewater.apply.commit;

import io.tidewater.log.FencedException;
import java.util.concurrent.atomic.AtomicLong;

/** Work whose objects an entry may yet name. Once it is closed, those that no entry named are orphans. */
public final class Staging implements AutoCloseable {
    private final Committer committer;
    private final ObjectNames.Owner owner;
    private final AtomicLong objects = new AtomicLong();

    Staging(Committer committer, ObjectNames.Owner owner) {
        this.committer = committer;
        this.owner = owner;
    }

    public ObjectNames.Owner owner() {
        return owner;
    }

    /** A key for a new file or pack. Throws {@link FencedException} once no more work is of use. */
    public String nextKey() {
        committer.checkLeads();
        return owner.dataKey(Long.toString(objects.incrementAndGet()));
    }

    @Override
    public void close() {
        committer.close(owner);
    }
}
