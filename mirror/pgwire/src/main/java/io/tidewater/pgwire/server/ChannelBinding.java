package io.tidewater.pgwire.server;

import java.io.IOException;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.security.spec.PSSParameterSpec;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLSession;

/** RFC 5929's {@code tls-server-end-point}: a hash of the server's certificate, which ties a SCRAM exchange to it. */
final class ChannelBinding {
    private static final String PSS = "RSASSA-PSS";
    private static final Set<String> TOO_WEAK = Set.of("MD5", "SHA1", "SHA-1");

    private ChannelBinding() {}

    /** Empty if the certificate's signature names no hash, as Ed25519 does not. */
    static Optional<byte[]> of(SSLSession session) throws IOException {
        var certificate = (X509Certificate) session.getLocalCertificates()[0];
        try {
            String hash = hashOfSignature(certificate);
            return hash.isEmpty()
                    ? Optional.empty()
                    : Optional.of(MessageDigest.getInstance(TOO_WEAK.contains(hash) ? "SHA-256" : hash)
                            .digest(certificate.getEncoded()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The TLS certificate cannot be hashed", e);
        }
    }

    private static String hashOfSignature(X509Certificate certificate) throws GeneralSecurityException, IOException {
        String algorithm = certificate.getSigAlgName();
        if (algorithm.equals(PSS)) {
            AlgorithmParameters parameters = AlgorithmParameters.getInstance(PSS);
            parameters.init(certificate.getSigAlgParams());
            return parameters.getParameterSpec(PSSParameterSpec.class).getDigestAlgorithm();
        }
        return algorithm.substring(0, Math.max(0, algorithm.indexOf("with")));
    }
}
