package io.tidewater.pgsql.codec;

import com.google.common.net.InetAddresses;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An {@code inet} or {@code cidr}: an address of 32 or 128 bits, of which the first {@code prefix} name a network. */
public record Inet(BigInteger address, int bits, int prefix) {
    private static final int IPV4_BITS = 32;
    private static final int IPV6_BITS = 128;
    private static final BigInteger MAPPED_IPV4 = BigInteger.valueOf(0xffff).shiftLeft(IPV4_BITS);
    private static final Pattern FORM = Pattern.compile("([0-9a-fA-F:.]+)(?:/(\\d{1,3}))?");

    public static Inet parse(String text) {
        Matcher parts = FORM.matcher(text);
        int bits = text.contains(":") ? IPV6_BITS : IPV4_BITS;
        if (parts.matches() && InetAddresses.isInetAddress(parts.group(1))) {
            byte[] bytes = InetAddresses.forString(parts.group(1)).getAddress();
            int prefix = parts.group(2) == null ? bits : Integer.parseInt(parts.group(2));
            // Java turns an IPv4 address that is mapped into IPv6 back into its four bytes.
            BigInteger high = bytes.length * Byte.SIZE < bits ? MAPPED_IPV4 : BigInteger.ZERO;
            if (prefix <= bits) {
                return new Inet(high.or(new BigInteger(1, bytes)), bits, prefix);
            }
        }
        throw new PgException(
                SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type inet: \"" + text + "\"");
    }

    public int family() {
        return bits == IPV4_BITS ? 4 : 6;
    }

    public Inet network() {
        return new Inet(address.shiftRight(bits - prefix).shiftLeft(bits - prefix), bits, prefix);
    }

    /** Whether the other's network is this one's, or a part of it. */
    public boolean covers(Inet other) {
        return prefix <= other.prefix
                && new Inet(other.address, other.bits, Math.min(prefix, other.bits))
                        .network()
                        .equals(network());
    }

    /** Text whose byte order is PostgreSQL's order. */
    public String key() {
        return "%d%032x%02x%032x".formatted(family(), network().address, prefix, address);
    }

    /** The address alone. */
    public String host() {
        BigInteger high = address.shiftRight(IPV4_BITS);
        String dotted = InetAddresses.fromInteger(address.intValue()).getHostAddress();
        if (bits == IPV4_BITS) {
            return dotted;
        } else if (high.shiftLeft(IPV4_BITS).equals(MAPPED_IPV4)) {
            return "::ffff:" + dotted;
        }
        return high.signum() == 0 && address.bitLength() > Short.SIZE
                ? "::" + dotted
                : InetAddresses.toAddrString(InetAddresses.fromIPv6BigInteger(address));
    }

    @Override
    public String toString() {
        return host() + (prefix == bits ? "" : "/" + prefix);
    }

    void writeBinary(boolean cidr, Buffer out) {
        out.put(bits == IPV4_BITS ? 2 : 3);
        out.put(prefix);
        out.put(cidr ? 1 : 0);
        out.put(bits / Byte.SIZE);
        for (int shift = bits - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.put(address.shiftRight(shift).intValue());
        }
    }
}
