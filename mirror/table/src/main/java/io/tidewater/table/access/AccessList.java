package io.tidewater.table.access;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Every user but the cluster's owner, who may read everything and whose secrets are in the cluster's file. */
public record AccessList(List<User> users) {
    public static final AccessList EMPTY = new AccessList(List.of());

    public AccessList {
        users = users.stream().sorted(Comparator.comparing(User::name)).toList();
    }

    public Optional<User> user(String name) {
        return users.stream().filter(user -> user.name().equals(name)).findFirst();
    }

    public Optional<User> userWithToken(String token) {
        String digest = User.digest(token);
        return users.stream().filter(user -> user.tokenDigest().equals(digest)).findFirst();
    }

    /** Adds the user, in place of any of the same name. */
    public AccessList with(User user) {
        return new AccessList(Stream.concat(without(user.name()).users.stream(), Stream.of(user))
                .toList());
    }

    public AccessList without(String name) {
        return new AccessList(
                users.stream().filter(user -> !user.name().equals(name)).toList());
    }

    /** Its users that a later list still has, with their later secrets, and only what both lists grant them. */
    AccessList narrowedTo(AccessList later) {
        return new AccessList(users.stream()
                .flatMap(user -> later
                        .user(user.name())
                        .filter(same -> same.id().equals(user.id()))
                        .map(same -> same.withGrants(user.grants().commonWith(same.grants())))
                        .stream())
                .toList());
    }
}
