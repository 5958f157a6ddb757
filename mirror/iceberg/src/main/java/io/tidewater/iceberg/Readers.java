package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Secret;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells who is asking, from a token or from a ticket. A ticket opens one thing, and dies with its reader's token. */
final class Readers {
    /** Each piece of a file needs a check, and these share one look at the users for so long. */
    private static final Duration TICKET_RECHECK = Duration.ofSeconds(1);

    private static final int NAME_LENGTH = 16;

    record Reader(String name, String tokenDigest, Grants grants) {}

    private final Reader owner;
    private final AccessStore access;
    private final NewestAccess source;
    private final Supplier<AccessList> recentUsers;
    private final HashFunction signer;
    private final Predicate<Attributes> awaitsDescription;

    Readers(ClusterConfig config, AccessStore access, NewestAccess source) {
        this.source = source;
        this.owner = new Reader(ClusterConfig.OWNER, User.digest(config.secret(Secret.CATALOG_TOKEN)), Grants.OWNER);
        this.access = access;
        this.awaitsDescription = Description.isAwaited(config);
        this.recentUsers = Suppliers.memoizeWithExpiration(access::refresh, TICKET_RECHECK);
        this.signer = Hashing.hmacSha256(config.secret(Secret.CLUSTER_KEY).getBytes(UTF_8));
    }

    Optional<Reader> withToken(String token) {
        String digest = User.digest(token);
        return all(access::refresh)
                .filter(it -> it.tokenDigest().equals(digest))
                .findFirst();
    }

    /** Whether it is not yet known which tables there are, or which of them are restricted. */
    boolean mustWait(Reader reader, MirrorState state) {
        return (state.tables().isEmpty() || !reader.grants().owner()) && awaitsDescription.test(state.database());
    }

    /** Files have every row and column, so only those who may read all of a table get them. */
    Rights rights(Reader reader, MirrorState state) {
        if (reader.grants().owner()) {
            return Rights.OWNER;
        }
        SourceAccess newest = source.forRead(new NewestAccess.At(state.applied().position(), state.database()))
                .orElseThrow(() -> unknown("the newest privileges"));
        Rights rights = Rights.of(reader.name(), reader.grants(), newest);
        if (rights.haveLapsed()) {
            throw unknown("the newest privileges");
        }
        return rights;
    }

    private static Rights.Use use(Relation relation) {
        return relation.feed() ? Rights.Use.FEED : Rights.Use.WHOLE;
    }

    private static boolean lacksHistory(Rights rights, TableSchema table, Relation relation) {
        return relation.kind() == ScanRequest.Kind.HISTORY && !rights.allows(table, Rights.Use.HISTORY);
    }

    /** A table's files still hold rows that were deleted, so they need the grant of its feed too. */
    static boolean opensFiles(Rights rights, TableSchema table, boolean feed) {
        return rights.allows(table, Rights.Use.FEED) && (feed || rights.allows(table, Rights.Use.WHOLE));
    }

    /** @throws Refusal unless the reader may have the relation's files */
    void require(Reader reader, MirrorState state, Relation relation, String name) {
        TableSchema table = state.table(relation.tableId()).schema();
        Rights rights = rights(reader, state);
        rights.denial(Rights.Target.of(table), use(relation)).ifPresent(denial -> {
            throw switch (denial) {
                case Rights.Denial.Unknown _, Rights.Denial.Lapsed _ -> unknown("who may read " + name);
                case Rights.Denial.NotGranted _ -> forbidden(name + ".");
                case Rights.Denial.NoRole _ ->
                    forbidden(name + ": the source has no role of the user's name, or has locked it out.");
                case Rights.Denial.OnlyInPart(String restriction) ->
                    forbidden("%s as files, to which %s cannot be applied. Query it instead."
                            .formatted(name, restriction));
            };
        });
        if (lacksHistory(rights, table, relation)) {
            throw forbidden(name + ".");
        }
        leftOut(state, table).ifPresent(what -> {
            throw forbidden("%s at this position: %s is no longer mirrored.".formatted(name, what));
        });
        if (!opensFiles(rights, table, relation.feed())) {
            throw forbidden(
                    name + " as files, which still hold deleted rows. Query it instead, or grant it with --feeds too.");
        }
    }

    /** Whether a table that was loaded from this state may still be read. */
    boolean mayGoOn(Reader reader, MirrorState state, Relation relation) {
        TableSchema table = state.table(relation.tableId()).schema();
        Rights rights = rights(reader, state);
        return opensFiles(rights, table, relation.feed())
                && !lacksHistory(rights, table, relation)
                && leftOut(state, table).isEmpty();
    }

    /** What has been excluded of the table since that state. */
    private Optional<String> leftOut(MirrorState state, TableSchema table) {
        return source.tablesAfter(state.applied().position())
                .flatMap(present -> present.leftOut(table, state.database(), _ -> true));
    }

    private static Refusal forbidden(String what) {
        return new Refusal(HttpURLConnection.HTTP_FORBIDDEN, "ForbiddenException", "This user may not read " + what);
    }

    private static Refusal unknown(String what) {
        return new Refusal(
                HttpURLConnection.HTTP_UNAVAILABLE,
                "ServiceUnavailable",
                "This node does not know %s at the source. Try again in a few seconds.".formatted(what));
    }

    String ticket(Reader reader, String subject) {
        return reader.tokenDigest().substring(0, NAME_LENGTH)
                + signer.hashString("catalog %s %s".formatted(reader.tokenDigest(), subject), UTF_8);
    }

    /** The ticket's reader, with the grants of now. */
    Optional<Reader> withTicket(String ticket, String subject) {
        return all(() -> {
                    var _ = recentUsers.get();
                    return access.current();
                })
                .filter(it -> ticket.regionMatches(0, it.tokenDigest(), 0, NAME_LENGTH) && issued(it, subject, ticket))
                .findFirst();
    }

    boolean issued(Reader reader, String subject, String ticket) {
        return MessageDigest.isEqual(
                ticket.getBytes(UTF_8), ticket(reader, subject).getBytes(UTF_8));
    }

    /** The owner comes first, and costs no request. */
    private Stream<Reader> all(Supplier<AccessList> users) {
        return Stream.concat(
                Stream.of(owner),
                Stream.of(users)
                        .flatMap(list -> list.get().users().stream())
                        .map(user -> new Reader(user.name(), user.tokenDigest(), user.grants())));
    }
}
