package io.sluice.teststore.protocol;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.sluice.blob.s3.StoreCredentials;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.internal.signer.CredentialScope;
import software.amazon.awssdk.http.auth.aws.internal.signer.V4Properties;
import software.amazon.awssdk.http.auth.aws.internal.signer.V4RequestSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Checks Signature Version 4 by signing the request again. It uses the SDK's inner signer, since the public one
 * insists on hashing the body itself; {@link Payload} checks the body against the signed hash as it arrives.
 */
public final class SignatureVerifier {
    private static final Pattern AUTHORIZATION = Pattern.compile(
            "AWS4-HMAC-SHA256 Credential=([^,]+)/\\d{8}/([^/,]+)/s3/aws4_request, ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX", Locale.ROOT);
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);

    private final StoreCredentials credentials;

    public SignatureVerifier(StoreCredentials credentials) {
        this.credentials = credentials;
    }

    public boolean isAdmin(S3Exchange exchange) {
        return same(String.valueOf(exchange.header("Authorization")), credentials.basicAuthorization());
    }

    /** Throws a 403 unless the request was signed with our key in the last 15 minutes. */
    public void verify(S3Exchange exchange) {
        Matcher authorization = AUTHORIZATION.matcher(String.valueOf(exchange.header("Authorization")));
        if (!authorization.matches()) throw denied("The request has no Signature Version 4.");
        if (!same(authorization.group(1), credentials.accessKey()))
            throw new S3Error(403, "InvalidAccessKeyId", "The access key is not known.");
        Instant signedAt = signingTime(exchange);
        V4Properties properties = V4Properties.builder()
                .credentials(AwsCredentialsIdentity.create(credentials.accessKey(), credentials.secretKey()))
                .credentialScope(new CredentialScope(authorization.group(2), "s3", signedAt))
                .signingClock(Clock.fixed(signedAt, ZoneOffset.UTC))
                .doubleUrlEncode(false)
                .normalizePath(false)
                .build();
        SdkHttpRequest.Builder signed =
                signedPartOf(exchange, List.of(authorization.group(3).split(";", -1)));
        if (!same(V4RequestSigner.header(properties).sign(signed).getSignature(), authorization.group(4))) {
            throw new S3Error(403, "SignatureDoesNotMatch", "The signature does not match. Check the secret key.");
        }
    }

    private static SdkHttpRequest.Builder signedPartOf(S3Exchange exchange, List<String> signedHeaders) {
        if (!signedHeaders.contains("host") || !signedHeaders.contains(Payload.SHA256_HEADER)) {
            throw denied("The host and " + Payload.SHA256_HEADER + " headers must be signed.");
        }
        for (String name : exchange.headers().names()) {
            String lower = name.toLowerCase(Locale.ROOT);
            if (lower.startsWith("x-amz-") && !signedHeaders.contains(lower))
                throw denied("The header " + lower + " is not signed.");
        }
        if (Arrays.stream(SdkHttpMethod.values())
                .noneMatch(known -> known.name().equals(exchange.method()))) throw denied("The method is not known.");
        QueryStringDecoder uri = S3Request.decode(exchange.uri());
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .protocol("https")
                .host(String.valueOf(exchange.header("Host")))
                .method(SdkHttpMethod.fromValue(exchange.method()))
                // The key is signed in one standard encoding, whichever it was sent in.
                .encodedPath(SdkHttpUtils.urlEncodeIgnoreSlashes(uri.path()))
                .rawQueryParameters(uri.parameters());
        for (String name : signedHeaders) {
            if (exchange.header(name) == null) throw denied("A signed header is missing.");
            request.putHeader(name, exchange.headers().getAll(name));
        }
        return request;
    }

    private static Instant signingTime(S3Exchange exchange) {
        try {
            Instant signedAt = TIMESTAMP.parse(String.valueOf(exchange.header("x-amz-date")), Instant::from);
            if (Duration.between(signedAt, Instant.now()).abs().compareTo(MAX_SKEW) <= 0) return signedAt;
            throw new S3Error(
                    403, "RequestTimeTooSkewed", "The client's clock is more than 15 minutes from the store's.");
        } catch (DateTimeParseException e) {
            throw denied("The request has no valid x-amz-date.");
        }
    }

    private static boolean same(String given, String expected) {
        return MessageDigest.isEqual(given.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
    }

    private static S3Error denied(String why) {
        return new S3Error(403, "AccessDenied", why);
    }
}
