package io.tidewater.pgwire.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.tidewater.pgsql.SqlState;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802), bound to the TLS channel if the client asks. */
final class ScramExchange {
    private static final String MECHANISM = "SCRAM-SHA-256";
    private static final String BOUND_MECHANISM = MECHANISM + "-PLUS";
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("((?:[ny]|p=tls-server-end-point),,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

    private ScramExchange() {}

    /** Returns whether the client proved that it knows the password. */
    static boolean run(ScramVerifier verifier, Optional<byte[]> channel, MessageReader in, MessageWriter out)
            throws IOException {
        List<String> offered = channel.isPresent() ? List.of(BOUND_MECHANISM, MECHANISM) : List.of(MECHANISM);
        ask(10, String.join("\0", offered) + "\0\0", in, out);
        String chosen = in.readString();
        if (!offered.contains(chosen)) {
            throw new FatalException(
                    SqlState.PROTOCOL_VIOLATION, "only " + String.join(" or ", offered) + " is accepted");
        }
        Matcher first = matched(CLIENT_FIRST, in.readText(in.readInt()));
        String header = first.group(1);
        boolean bound = chosen.equals(BOUND_MECHANISM);
        // "y" says that the client could bind but saw no offer, so somebody has removed ours.
        if (header.startsWith("p") != bound || (header.startsWith("y") && channel.isPresent())) {
            throw new FatalException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "SCRAM channel binding negotiation error");
        }
        byte[] binding = Bytes.concat(header.getBytes(US_ASCII), bound ? channel.orElseThrow() : new byte[0]);
        String nonce = first.group(3) + ScramVerifier.base64(ScramVerifier.randomBytes(18));
        String challenge = "r=" + nonce + ",s=" + ScramVerifier.base64(verifier.salt) + ",i=" + verifier.iterations;

        ask(11, challenge, in, out);
        Matcher last = matched(CLIENT_FINAL, in.readText(in.remaining()));
        String transcript = first.group(2) + "," + challenge + "," + last.group(1);
        byte[] clientKey = Base64.getDecoder().decode(last.group(4));
        byte[] signature = ScramVerifier.hmac(verifier.storedKey, transcript);
        for (int i = 0; i < clientKey.length; i++) {
            clientKey[i] ^= signature[i];
        }
        boolean proved = MessageDigest.isEqual(ScramVerifier.sha256(clientKey), verifier.storedKey)
                && last.group(3).equals(nonce)
                && last.group(2).equals(ScramVerifier.base64(binding));
        if (proved) {
            out.authentication(12, "v=" + ScramVerifier.base64(ScramVerifier.hmac(verifier.serverKey, transcript)));
            out.authentication(0, "");
        }
        return proved;
    }

    private static void ask(int kind, String data, MessageReader in, MessageWriter out) throws IOException {
        out.authentication(kind, data);
        out.flush();
        if (in.next() != 'p') {
            throw new FatalException(SqlState.PROTOCOL_VIOLATION, "expected a SASL response");
        }
    }

    private static Matcher matched(Pattern pattern, String message) throws FatalException {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw new FatalException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }
}
