package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;

/** The SDK finds its client for STS by name, so only running it shows that the jar is there. */
final class AssumedRoleTest {
    private static final String REPLY = """
            <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
            <AccessKeyId>from-the-role</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
            <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
            </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""";

    @Test
    void aWebIdentityGivesCredentials(@TempDir Path folder) throws IOException {
        HttpServer sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sts.createContext("/", exchange -> {
            byte[] reply = REPLY.getBytes(StandardCharsets.UTF_8);
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
        sts.start();
        // With these the SDK calls nothing but the server above.
        Map<String, String> settings = Map.of(
                "aws.endpointUrl", "http://127.0.0.1:" + sts.getAddress().getPort(),
                "aws.region", "us-east-1",
                "aws.disableEc2Metadata", "true");
        settings.forEach(System::setProperty);
        try (var provider = WebIdentityTokenFileCredentialsProvider.builder()
                .roleArn("arn:aws:iam::123456789012:role/sluice")
                .roleSessionName("test")
                .webIdentityTokenFile(Files.writeString(folder.resolve("token"), "token"))
                .build()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("from-the-role");
        } finally {
            settings.keySet().forEach(System::clearProperty);
            sts.stop(0);
        }
    }
}
