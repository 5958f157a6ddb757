package io.tidewater.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.postgresql.core.PGStream;
import org.postgresql.jdbc.SslMode;
import org.postgresql.shaded.com.ongres.scram.client.ScramClient;
import org.postgresql.shaded.com.ongres.scram.common.exception.ScramException;
import org.postgresql.shaded.com.ongres.scram.common.util.TlsServerEndpoint;
import org.postgresql.ssl.MakeSSL;
import org.postgresql.util.MD5Digest;
import org.postgresql.util.ServerErrorMessage;

/**
 * A connection that sets nothing. The driver's own always set the time zone and the date style, and PostgreSQL then
 * has no way to tell what they would have been. TLS is still the driver's, with the same options.
 */
public final class BareConnection {
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int PROTOCOL_3_0 = 3 << 16;

    private static final int AUTHENTICATED = 0;
    private static final int CLEAR_PASSWORD = 3;
    private static final int MD5_PASSWORD = 5;
    private static final int SASL = 10;

    private final PGStream stream;
    private final Properties options = new Properties();
    private final String user;
    private final String password;

    private BareConnection(PGStream stream, SourceUrl url) {
        this.stream = stream;
        options.putAll(url.properties());
        user = options.getProperty("user", "");
        password = options.getProperty("password", "");
    }

    /** The rows of a query that yields no nulls, from the server that {@code beside} is connected to. */
    public static List<List<String>> query(SourceUrl url, SourceConnection beside, String sql)
            throws IOException, SQLException {
        try (var stream = new PGStream(SocketFactory.getDefault(), beside.host(), TIMEOUT_MILLIS, 8192)) {
            stream.setNetworkTimeout(TIMEOUT_MILLIS);
            var connection = new BareConnection(stream, url);
            connection.secure(beside.test("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"));
            connection.start(url.database());
            connection.rowsUntilReady();
            connection.send('Q', (sql + "\0").getBytes(UTF_8));
            List<List<String>> rows = connection.rowsUntilReady();
            connection.send('X', new byte[0]);
            return rows;
        } catch (ScramException | GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    private void secure(boolean driverDid) throws IOException, SQLException {
        SslMode mode = SslMode.of(options);
        if (!driverDid && !mode.requireEncryption()) {
            return;
        }
        stream.sendInteger4(8);
        stream.sendInteger4(TLS_REQUEST);
        stream.flush();
        if (stream.receiveChar() == 'S') {
            MakeSSL.convert(stream, options);
        } else if (mode.requireEncryption()) {
            throw new IOException("The server does not offer TLS.");
        }
    }

    private void start(String database) throws IOException, SQLException, ScramException, GeneralSecurityException {
        byte[] parameters = String.join("\0", "user", user, "database", database, "client_encoding", "UTF8", "\0")
                .getBytes(UTF_8);
        stream.sendInteger4(8 + parameters.length);
        stream.sendInteger4(PROTOCOL_3_0);
        stream.send(parameters);
        stream.flush();
        ByteBuffer request = authenticationRequest();
        int method = request.getInt();
        if (method != SASL && requiresBinding()) {
            throw new IOException("The server does not offer channel binding.");
        }
        switch (method) {
            case AUTHENTICATED -> {}
            case CLEAR_PASSWORD -> send('p', (password + "\0").getBytes(UTF_8));
            case MD5_PASSWORD -> {
                byte[] salt = new byte[4];
                request.get(salt);
                send(
                        'p',
                        Bytes.concat(
                                MD5Digest.encode(user.getBytes(UTF_8), password.getBytes(UTF_8), salt), new byte[1]));
            }
            case SASL -> scram(Splitter.on('\0').omitEmptyStrings().splitToList(UTF_8.decode(request)));
            default -> throw new IOException("The server asks for authentication of the kind " + method + ".");
        }
    }

    private boolean requiresBinding() {
        return options.getProperty("channelBinding", "").equals("require");
    }

    private void scram(List<String> mechanisms)
            throws IOException, SQLException, ScramException, GeneralSecurityException {
        var builder = ScramClient.builder()
                .advertisedMechanisms(mechanisms)
                .username("*")
                .password(password.toCharArray());
        if (requiresBinding() && stream.getSocket() instanceof SSLSocket socket) {
            builder.channelBinding(
                    TlsServerEndpoint.TLS_SERVER_END_POINT, TlsServerEndpoint.getChannelBindingData((X509Certificate)
                            socket.getSession().getPeerCertificates()[0]));
        }
        ScramClient client = builder.build();
        if (requiresBinding() && !client.getScramMechanism().isPlus()) {
            throw new IOException("The server does not offer channel binding.");
        }
        byte[] first = client.clientFirstMessage().toString().getBytes(UTF_8);
        send(
                'p',
                Bytes.concat(
                        (client.getScramMechanism().getName() + "\0").getBytes(UTF_8),
                        Ints.toByteArray(first.length),
                        first));
        client.serverFirstMessage(saslText());
        send('p', client.clientFinalMessage().toString().getBytes(UTF_8));
        client.serverFinalMessage(saslText());
    }

    private String saslText() throws IOException, SQLException {
        return UTF_8.decode(authenticationRequest().position(Integer.BYTES)).toString();
    }

    private ByteBuffer authenticationRequest() throws IOException, SQLException {
        int type = stream.receiveChar();
        ByteBuffer body = body(type);
        if (type != 'R') {
            throw new IOException("The server sent a message of the type " + (char) type + " before authentication.");
        }
        return body;
    }

    private List<List<String>> rowsUntilReady() throws IOException, SQLException {
        List<List<String>> rows = new ArrayList<>();
        for (int type = 0; type != 'Z'; ) {
            type = stream.receiveChar();
            ByteBuffer body = body(type);
            if (type == 'D') {
                List<String> row = new ArrayList<>();
                for (int cells = body.getShort(); cells > 0; cells--) {
                    byte[] cell = new byte[body.getInt()];
                    body.get(cell);
                    row.add(new String(cell, UTF_8));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private ByteBuffer body(int type) throws IOException, SQLException {
        byte[] body = stream.receive(stream.receiveInteger4() - Integer.BYTES);
        if (type == 'E') {
            throw new SQLException(new ServerErrorMessage(new String(body, UTF_8)).toString());
        }
        return ByteBuffer.wrap(body);
    }

    private void send(char type, byte[] body) throws IOException {
        stream.sendChar(type);
        stream.sendInteger4(Integer.BYTES + body.length);
        stream.send(body);
        stream.flush();
    }
}
