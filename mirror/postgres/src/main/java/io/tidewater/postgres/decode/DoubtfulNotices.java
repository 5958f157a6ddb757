package io.tidewater.postgres.decode;

import com.google.common.primitives.UnsignedInteger;
import io.tidewater.postgres.facts.FactWriter;
import io.tidewater.postgres.schema.FunctionChange;
import io.tidewater.postgres.schema.InPlaceDdl;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceView;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Acts on notices whose receipts are lost. Such a one may be forged, so nothing that it says is served. It may
 * be genuine, so what it names is not served until it has been read from the source again.
 */
final class DoubtfulNotices {
    private static final String REASON = "the log tells of DDL whose receipt is lost";

    private final MirrorCatalog catalog;
    private final InPlaceDdl ddl;
    private final LongConsumer announce;
    private final FactWriter facts;

    DoubtfulNotices(MirrorCatalog catalog, InPlaceDdl ddl, LongConsumer announce, FactWriter facts) {
        this.catalog = catalog;
        this.ddl = ddl;
        this.announce = announce;
        this.facts = facts;
    }

    void follow(Notice notice) {
        ddl.settle();
        switch (notice) {
            case Notice.Described described -> describe(described);
            case Notice.Rewritten(long oid, boolean wasUnwatched) -> {
                copyAgain(oid);
                catalog.find(oid).filter(_ -> wasUnwatched).ifPresent(catalog.folded()::miss);
            }
            case Notice.Recomputed recomputed -> copyAgain(recomputed.oid());
            case Notice.Rewriting rewriting -> copyAgain(rewriting.oid());
            case Notice.Restamped restamped -> copyAgain(restamped.oid());
            case Notice.Dropped dropped -> copyAgain(dropped.oid());
            case Notice.Doubted(long oid) -> ask(oid, announce);
            case Notice.Renamed renamed -> {
                renamed.changes().forEach(change -> copyAgain(change.object()));

                catalog.withSpellings().stream()
                        .map(MirroredTable::source)
                        .filter(table -> table.isRespelledBy(renamed.spellings()))
                        .forEach(table -> copyAgain(table.oid()));
            }
            case Notice.View view -> doubtView(view);
            case Notice.Functions functions -> doubtFunctions(functions);
            // It only makes a name fail, until the names are read again.
            case Notice.Hiding hiding -> hide(hiding);
            // And these only a call or a cast.
            case Notice.Routines routines -> add(routines);
            case Notice.Domains domains -> doubt(domains);
            // Only capture writes these, and each resume does so again.
            case Notice.Learned _, Notice.Listed _, Notice.Tick _ -> {}
            // It only makes capture look.
            case Notice.Access access -> facts.access().announce(access);
        }
    }

    void hide(Notice.Hiding notice) {
        catalog.learn(notice);
        facts.supersedeNamesOf(notice.writer());
    }

    void add(Notice.Routines notice) {
        catalog.learn(
                new Notice.Learned(SourceRoutine.NEW.of(notice.writer()), SourceRoutine.attributes(notice.byName())));
        facts.supersedeRoutinesOf(notice.writer());
    }

    void doubt(Notice.Domains notice) {
        String topic = SourceDomain.CHANGED.of(notice.writer());
        Map<String, String> changed =
                new HashMap<>(catalog.database().topic(topic).values());
        notice.changed().forEach(key -> changed.put(key, "true"));
        catalog.learn(new Notice.Learned(topic, Attributes.of(changed)));
        facts.supersedeDomainsOf(notice.writer());
    }

    /** Each resume describes every table, so most descriptions say nothing new. */
    private void describe(Notice.Described notice) {
        Optional<SourceTable> known =
                catalog.find(notice.oid()).map(MirroredTable::source).filter(table -> table.oid() == notice.oid());
        notice.table()
                .filter(now -> known.filter(now::hasNameOf).isEmpty())
                .ifPresent(now -> await(now.namespace(), now.name()));
        if (known.isEmpty()) {
            ask(notice.oid(), announce);
        } else if (!known.equals(notice.table())) {
            copyAgain(notice.oid());
        }
    }

    /** The fresh description comes only after the rest of the unread log. */
    private void await(String namespace, String name) {
        catalog.learn(new Notice.Learned(
                AwaitedNames.TOPIC,
                AwaitedNames.of(catalog.database()).with(namespace, name).names()));
    }

    /** Every table and view has been described since the receipts were lost. */
    void listed() {
        catalog.learn(new Notice.Learned(AwaitedNames.TOPIC, Attributes.NONE));
    }

    private void copyAgain(long oid) {
        catalog.find(oid).ifPresent(table -> announce.accept(table.source().oid()));
        catalog.rowsChanged(oid, REASON);
    }

    private void doubtView(Notice.View notice) {
        SourceView.find(catalog.database(), notice.oid())
                .filter(known -> !notice.heading().equals(Optional.of(known.heading()))
                        || !(notice.keepsDefinition() || notice.definition().equals(known.definition())))
                .ifPresent(catalog::doubt);
        notice.heading().ifPresent(now -> await(now.namespace(), now.name()));
        ask(notice.oid(), facts::doubtView);
    }

    private void doubtFunctions(Notice.Functions notice) {
        var _ = FunctionChange.apply(
                notice.changes().stream()
                        .filter(change -> isOid(change.oid()))
                        .map(change -> change.unproven(catalog.database()))
                        .toList(),
                catalog);
        notice.changes().forEach(change -> ask(change.oid(), facts::doubtFunction));
    }

    /** PostgreSQL would refuse a number that is no oid. */
    private static void ask(long oid, LongConsumer request) {
        if (isOid(oid)) {
            request.accept(oid);
        }
    }

    private static boolean isOid(long number) {
        return number > 0 && number <= UnsignedInteger.MAX_VALUE.longValue();
    }
}
