package io.sluice.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A new authority and the one identity that it signs, in PEM. The authority's key is thrown away, so the only
 * certificate that it vouches for is the cluster's own.
 */
final class Certificates {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final X500Name AUTHORITY = new X500Name("CN=Sluice cluster authority");

    private final String authority;
    private final String identity;

    Certificates(Collection<String> hosts) throws IOException {
        GeneralNames names =
                new GeneralNames(hosts.stream().map(Certificates::name).toArray(GeneralName[]::new));
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair authorityKeys = generator.generateKeyPair();
            KeyPair keys = generator.generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
            authority = pem(certificate(AUTHORITY, authorityKeys, authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                    .build(signer));
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            identity = pem(new JcaPKCS8Generator(keys.getPrivate(), null))
                    + pem(certificate(new X500Name("CN=Sluice"), keys, authorityKeys)
                            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                            .addExtension(Extension.subjectAlternativeName, false, names)
                            .build(signer));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a certificate", e);
        }
    }

    String authority() {
        return authority;
    }

    String identity() {
        return identity;
    }

    private static GeneralName name(String host) {
        if (IPAddress.isValid(host)) return new GeneralName(GeneralName.iPAddress, host);
        if (host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) return new GeneralName(GeneralName.dNSName, host);
        throw new IllegalArgumentException(
                "[" + host + "] is neither a host name nor an address. Leave out any scheme and port.");
    }

    private static X509v3CertificateBuilder certificate(X500Name subject, KeyPair keys, KeyPair authorityKeys)
            throws GeneralSecurityException, IOException {
        // A day early, for machines whose clocks are behind.
        Instant start = Instant.now().minus(Duration.ofDays(1));
        BigInteger serial = new BigInteger(127, new SecureRandom());
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY, serial, Date.from(start), Date.from(start.plus(VALIDITY)), subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private static String pem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
