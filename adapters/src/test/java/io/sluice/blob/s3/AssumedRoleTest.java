package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** The SDK finds its client for STS by name, so only running it shows that the jar is there. */
final class AssumedRoleTest {
    /** The SDK renews credentials from two minutes before their end at the latest, and uses them until one. */
    private static final long DUE_BUT_USABLE_SECONDS = 119;

    private final AtomicInteger issued = new AtomicInteger();
    private final CompletableFuture<Boolean> renewalAsked = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayRenew = new CompletableFuture<>();

    @Test
    void aWebIdentityGivesCredentialsAndNoRequestWaitsForTheirRenewal(@TempDir Path folder) throws Exception {
        assumeTrue(System.getenv("AWS_ACCESS_KEY_ID") == null, "the environment's keys would come before the role");
        HttpServer sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sts.createContext("/", this::issue);
        sts.start();
        // With these the SDK calls nothing but the server above.
        Map<String, String> settings = Map.of(
                "aws.endpointUrl", "http://127.0.0.1:" + sts.getAddress().getPort(),
                "aws.region", "us-east-1",
                "aws.disableEc2Metadata", "true",
                "aws.roleArn", "arn:aws:iam::123456789012:role/sluice",
                "aws.webIdentityTokenFile",
                        Files.writeString(folder.resolve("token"), "token").toString());
        settings.forEach(System::setProperty);
        try (var provider =
                (DefaultCredentialsProvider) new S3Options(List.of(), "sluice", "us-east-1", null, true, null)
                        .toSettings("test", null)
                        .credentials()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("key-1");
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("key-1");
            assertThat(renewalAsked.get(1, TimeUnit.MINUTES)).isTrue();
        } finally {
            mayRenew.complete(true);
            settings.keySet().forEach(System::clearProperty);
            sts.stop(0);
        }
    }

    private void issue(HttpExchange exchange) throws IOException {
        int number = issued.incrementAndGet();
        if (number > 1) {
            renewalAsked.complete(true);
            mayRenew.completeOnTimeout(true, 20, TimeUnit.SECONDS).join();
        }
        byte[] reply = """
            <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
            <AccessKeyId>key-%d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
            <SessionToken>token</SessionToken><Expiration>%s</Expiration>
            </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""".formatted(number, Instant.now().plusSeconds(DUE_BUT_USABLE_SECONDS))
                .getBytes(StandardCharsets.UTF_8);
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, reply.length);
        exchange.getResponseBody().write(reply);
        exchange.close();
    }
}
