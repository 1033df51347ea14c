package io.sluice.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Turns a PEM file into what the JDK's TLS clients take. */
public final class TrustedCertificates {
    private TrustedCertificates() {}

    /** For a client that runs for long. It reads the file again at each handshake, and so blocks. */
    public static TrustManager[] following(Path pem) {
        return new TrustManager[] {new Following(pem)};
    }

    /** The JDK checks the host's name around a trust manager of this plain kind. */
    private static final class Following implements X509TrustManager {
        private final Path pem;
        private volatile X509TrustManager lastRead;

        Following(Path pem) {
            this.pem = pem;
            this.lastRead = (X509TrustManager) read(pem)[0];
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            try {
                lastRead = (X509TrustManager) read(pem)[0];
            } catch (IllegalArgumentException _) {
                // It may be half written, and the store must stay in reach.
            }
            lastRead.checkServerTrusted(chain, authType);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("it is not for a server");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return lastRead.getAcceptedIssuers();
        }
    }

    public static TrustManager[] read(Path pem) {
        try (InputStream in = Files.newInputStream(pem)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                trusted.setCertificateEntry("ca" + trusted.size(), certificate);
            }
            if (trusted.size() == 0) throw new IllegalArgumentException(pem + " holds no certificate");
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trusted);
            return factory.getTrustManagers();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the certificates in " + pem + ": " + e, e);
        }
    }
}
