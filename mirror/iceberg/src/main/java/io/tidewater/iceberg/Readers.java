package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Secret;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.state.MirrorState;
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

    record Reader(String tokenDigest, Grants grants) {}

    private final Reader owner;
    private final AccessStore access;
    private final Supplier<AccessList> recentUsers;
    private final HashFunction signer;
    private final Predicate<Attributes> awaitsDescription;

    Readers(ClusterConfig config, AccessStore access) {
        this.owner = new Reader(User.digest(config.secret(Secret.CATALOG_TOKEN)), Grants.OWNER);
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

    /** Whether it is not yet known which tables there are, or which the reader's grant of all leaves out. */
    boolean mustWait(Reader reader, MirrorState state) {
        return (state.tables().isEmpty() || reader.grants().dependsOnRestrictions())
                && awaitsDescription.test(state.database());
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
                        .map(user -> new Reader(user.tokenDigest(), user.grants())));
    }
}
