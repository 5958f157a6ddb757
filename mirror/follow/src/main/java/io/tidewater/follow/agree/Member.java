package io.tidewater.follow.agree;

import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * One process of a query node.
 *
 * @param process is never used again, so a restarted node, or a twin, is another member
 * @param port its peer port
 * @param claims what it holds for as long as it runs, and no two processes can hold at once
 */
public record Member(String name, UUID process, String host, int port, List<UUID> claims) {
    /** Whether the other is dead, as this one's running proves. */
    boolean succeeds(Member other) {
        return !process.equals(other.process) && !Collections.disjoint(claims, other.claims);
    }

    @Override
    public String toString() {
        return "%s (%s:%d)".formatted(name, host, port);
    }
}
