package io.tidewater.follow.agree;

import io.tidewater.base.ClusterConfig;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.StoreException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Secures the connections between query nodes, and calls none that reads another bucket. A copy of the bucket has the cluster's id
 * and key, and names the original's nodes, so a certificate does not tell.
 *
 * <p>In the handshake the caller offers digests of its store's addresses as protocols. If the other node has none of them, it may
 * still reach the same bucket by another way. So the caller writes an object, and asks whether the other finds it.
 */
public final class PeerTls {
    /** The first byte of a connection that compares buckets. */
    static final int GREETING = 0x92;

    private static final Logger LOG = LoggerFactory.getLogger(PeerTls.class);
    private static final String OTHER_ADDRESS = "other-address";
    private static final String PROBES = "pins/probes/";
    private static final int PATIENCE_MILLIS = 5000;

    public static final class OtherBucket extends IOException {
        private static final long serialVersionUID = 1;

        private OtherBucket() {
            super("It reads another bucket");
        }
    }

    private final SSLContext context;
    private final ObjectStore store;
    private final List<String> addresses;

    /** By a digest of another node's addresses, whether they lead to this bucket. */
    private final Map<String, Boolean> compared = new ConcurrentHashMap<>();

    public PeerTls(SSLContext context, ClusterConfig config, ObjectStore store) {
        this.context = context;
        this.store = store;
        addresses = S3Location.digestsOfAddresses(config);
    }

    /** Shakes hands over a connection that this node has made. */
    public SSLSocket call(Socket connected, String host, int port) throws IOException {
        var secured = (SSLSocket) context.getSocketFactory().createSocket(connected, host, port, true);
        SSLParameters parameters = secured.getSSLParameters();
        parameters.setApplicationProtocols(
                Stream.concat(addresses.stream(), Stream.of(OTHER_ADDRESS)).toArray(String[]::new));
        secured.setSSLParameters(parameters);
        secured.startHandshake();
        if (OTHER_ADDRESS.equals(secured.getApplicationProtocol()) && !sharesBucketWith(host, port)) {
            throw new OtherBucket();
        }
        return secured;
    }

    /** For a connection that another has made. The handshake is still to come. */
    SSLSocket accept(Socket connected) throws IOException {
        var secured = (SSLSocket) context.getSocketFactory().createSocket(connected, null, true);
        secured.setNeedClientAuth(true);
        secured.setHandshakeApplicationProtocolSelector((_, offered) ->
                offered.stream().filter(addresses::contains).findFirst().orElse(OTHER_ADDRESS));
        return secured;
    }

    private boolean sharesBucketWith(String host, int port) throws IOException {
        try (Socket socket = context.getSocketFactory().createSocket()) {
            socket.connect(new InetSocketAddress(host, port), PATIENCE_MILLIS);
            socket.setSoTimeout(PATIENCE_MILLIS);
            var in = new DataInputStream(socket.getInputStream());
            var out = new DataOutputStream(socket.getOutputStream());
            out.write(GREETING);
            String theirs = in.readUTF();
            Boolean shares = compared.get(theirs);
            if (shares == null) {
                shares = findsProbe(in, out);
                if (compared.put(theirs, shares) == null && !shares) {
                    LOG.warn(
                            "The query node at {}:{} reads another bucket, so it is no peer. If this bucket is a copy that was made while that node ran, run `tidewater forget-query-nodes`.",
                            host,
                            port);
                }
            }
            return shares;
        }
    }

    private boolean findsProbe(DataInputStream in, DataOutputStream out) throws IOException {
        String name = UUID.randomUUID().toString();
        try {
            try {
                if (store.create(PROBES + name, new byte[1]) instanceof CreateResult.Unknown) {
                    throw new IOException("The store does not answer");
                }
                out.writeUTF(name);
                return in.readBoolean();
            } finally {
                store.delete(PROBES + name);
            }
        } catch (StoreException e) {
            throw new IOException(e);
        }
    }

    /** The other end of {@link #sharesBucketWith}. */
    void answer(InputStream request, OutputStream reply) throws IOException {
        var out = new DataOutputStream(reply);
        out.writeUTF(S3Location.digest(addresses.toString()));
        out.flush();
        String name = new DataInputStream(request).readUTF();
        try {
            out.writeBoolean(store.get(PROBES + name).isPresent());
        } catch (StoreException e) {
            throw new IOException(e);
        }
        out.flush();
    }
}
