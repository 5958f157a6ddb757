package io.tidewater.engine.worker;

import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.engine.worker.WorkerProtocol.Need;
import java.util.Optional;

/** How a worker learns of the source's collations from its node, and in the static methods how the node answers. */
record NodeCollations(LinkPool node) implements Collation.Origin {
    @Override
    public Optional<String> definition(String fingerprint) {
        return node.call(link -> {
            link.writeChoice(Need.COLLATION).writeString(fingerprint).flush();
            return link.readList(link::readString).stream().findAny();
        });
    }

    static void define(Link link) {
        link.writeList(
                Collation.find(link.readString()).stream().toList(), found -> link.writeString(found.definition()));
    }

    @Override
    public boolean isConfirmed(String fingerprint, Aspect aspect) {
        return node.call(link -> {
            link.writeChoice(Need.CONFIRMATION)
                    .writeString(fingerprint)
                    .writeChoice(aspect)
                    .flush();
            return link.readBoolean();
        });
    }

    static void confirm(Link link) {
        Optional<Collation> collation = Collation.find(link.readString());
        Aspect aspect = link.readChoice(Aspect.class);
        link.writeBoolean(collation.filter(found -> found.isConfirmed(aspect)).isPresent());
    }
}
