package io.tidewater.pgwire.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.settings.SessionSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket, from the first byte through TLS and authentication to its close. */
final class Connection {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;
    private static final byte TLS_HANDSHAKE = 0x16;
    private static final String APPLICATION_PROTOCOL = "postgresql";
    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);

    private final PgServer server;
    private final Socket socket;
    private final int processId;
    private final int secret = Buffer.intAt(ScramVerifier.randomBytes(4), 0);
    private final long openedNanos = System.nanoTime();
    private boolean encrypted;
    private Optional<byte[]> channelBinding = Optional.empty();
    private volatile @Nullable ConnectedClient client;

    Connection(PgServer server, Socket socket, int processId) {
        this.server = server;
        this.socket = socket;
        this.processId = processId;
    }

    void run() {
        try (socket;
                MemoryBudget.Account memory = server.memory.new Account()) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            var plain = new PushbackInputStream(socket.getInputStream());
            var in = new MessageReader(plain, memory);
            var out = new MessageWriter(socket.getOutputStream());
            try {
                acceptDirectTls(plain, in, out);
                greet(in, out);
            } catch (FatalException | PgException e) {
                out.error("FATAL", e instanceof FatalException fatal ? fatal.error : (PgException) e);
                out.flush();
            }
        } catch (IOException e) {
            LOG.debug("Connection {} ended: {}", processId, e.toString());
        } catch (RuntimeException e) {
            LOG.error("Connection {} failed", processId, e);
        }
    }

    /** Instead of {@link #run}. It reads nothing, and what it writes fits the socket's buffer, so it never waits. */
    void refuse(String reason) {
        try (socket) {
            var out = new MessageWriter(socket.getOutputStream());
            out.error("FATAL", new PgException(SqlState.TOO_MANY_CONNECTIONS, reason));
            out.flush();
        } catch (IOException e) {
            LOG.debug("Connection {} ended: {}", processId, e.toString());
        }
    }

    /** With {@code sslnegotiation=direct} a client opens with the handshake. No message's length starts with that byte. */
    private void acceptDirectTls(PushbackInputStream plain, MessageReader in, MessageWriter out) throws IOException {
        int first = plain.read();
        SSLContext tls = server.options.tls();
        if (first == TLS_HANDSHAKE && tls != null) {
            SSLSocket secure = encrypt(tls, new byte[] {TLS_HANDSHAKE}, in, out);
            if (!APPLICATION_PROTOCOL.equals(secure.getApplicationProtocol())) {
                throw new FatalException(
                        SqlState.PROTOCOL_VIOLATION,
                        "received direct SSL connection request without ALPN protocol negotiation extension");
            }
        } else if (first >= 0) {
            plain.unread(first);
        }
    }

    @CanIgnoreReturnValue
    private SSLSocket encrypt(SSLContext tls, byte[] alreadyRead, MessageReader in, MessageWriter out)
            throws IOException {
        var secure =
                (SSLSocket) tls.getSocketFactory().createSocket(socket, new ByteArrayInputStream(alreadyRead), true);
        SSLParameters parameters = secure.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {APPLICATION_PROTOCOL});
        secure.setSSLParameters(parameters);
        in.switchTo(secure.getInputStream());
        out.switchTo(secure.getOutputStream());
        secure.startHandshake();
        encrypted = true;
        channelBinding = ChannelBinding.of(secure.getSession());
        return secure;
    }

    private void greet(MessageReader in, MessageWriter out) throws IOException {
        in.nextUntyped();
        int code = in.readInt();
        while (!encrypted && (code == TLS_REQUEST || code == GSS_REQUEST)) {
            negotiateEncryption(code == TLS_REQUEST ? server.options.tls() : null, in, out);
            in.nextUntyped();
            code = in.readInt();
        }
        if (code == CANCEL_REQUEST) {
            var key = new CancelKey(in.readInt(), in.readInt());
            if (!server.cancel(key)) {
                server.options.strayCancels().accept(key);
            }
            return;
        }
        if (code >>> 16 != 3) {
            throw PgException.unsupported("frontend protocol " + (code >>> 16) + "." + (code & 0xffff));
        }
        StartupPacket startup = StartupPacket.read(in);
        if (code != PROTOCOL_3_0 || !startup.unknownOptions().isEmpty()) {
            out.negotiateVersion(PROTOCOL_3_0, startup.unknownOptions());
        }
        Optional<PgException> dismissal = server.dismissal();
        if (dismissal.isPresent()) {
            // Only this code makes libpq try its next host.
            throw new FatalException(
                    SqlState.CANNOT_CONNECT_NOW, String.valueOf(dismissal.get().getMessage()));
        }
        authenticate(startup.user(), in, out);
        if (!server.sessionSlots.tryAcquire()) {
            throw new FatalException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
        }
        try {
            converse(startup, in, out);
        } finally {
            server.sessionSlots.release();
        }
    }

    private void negotiateEncryption(@Nullable SSLContext tls, MessageReader in, MessageWriter out) throws IOException {
        out.buffer.put(tls == null ? 'N' : 'S');
        out.flush();
        if (tls != null) {
            encrypt(tls, new byte[0], in, out);
        }
    }

    private void authenticate(String user, MessageReader in, MessageWriter out) throws IOException {
        if (server.options.tls() != null
                && !encrypted
                && !socket.getInetAddress().isLoopbackAddress()) {
            throw new FatalException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server requires TLS; connect with sslmode=require");
        }
        ScramVerifier verifier =
                server.backend.verifier(user).orElseGet(() -> ScramVerifier.decoy(server.decoySecret, user));
        if (!ScramExchange.run(verifier, channelBinding, in, out)) {
            throw new FatalException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
        }
    }

    private void converse(StartupPacket startup, MessageReader in, MessageWriter out) throws IOException {
        var settings = new SessionSettings(server.backend.settings(), startup.settings());
        var connected = new ConnectedClient(
                startup, processId, socket, settings, in, out, () -> server.watched.add(this), server::dismissal);
        try (Session session = server.backend.open(connected)) {
            var conversation = new Conversation(connected, session, in, out);
            client = connected;
            server.watched.remove(this);
            in.allowLargeMessages();
            out.backendKey(processId, secret);
            conversation.run();
        }
    }

    Optional<ConnectedClient> client() {
        return Optional.ofNullable(client);
    }

    boolean cancel(int presentedSecret) {
        if (presentedSecret == secret) {
            client().ifPresent(Client::cancel);
        }
        return presentedSecret == secret;
    }

    void checkDeadline(long nowNanos) {
        ConnectedClient connected = client;
        if (connected != null) {
            connected.checkDeadline(nowNanos);
        } else if (nowNanos - openedNanos > AUTHENTICATION_TIMEOUT.toNanos()) {
            terminate();
        }
    }

    void terminate() {
        client().ifPresentOrElse(Client::terminate, () -> close(socket));
    }

    static void close(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("Cannot close {}", socket, e);
        }
    }
}
