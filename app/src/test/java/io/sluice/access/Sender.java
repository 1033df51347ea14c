package io.sluice.access;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.Collectors;

/** A client of one node of a secured cluster. In bodies, an apostrophe stands for a quotation mark. */
record Sender(HttpClient https, String url, String authorization) {
    static Sender user(TestCluster cluster, String name) {
        return new Sender(
                HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .sslContext(cluster.security().clientContext())
                        .build(),
                cluster.url(),
                cluster.security().authorization(name));
    }

    Sender with(String otherAuthorization) {
        return new Sender(https, url, otherAuthorization);
    }

    Sender at(String otherUrl) {
        return new Sender(https, otherUrl, authorization);
    }

    Sender holding(JsonNode key) {
        return with("ApiKey " + key.path("encoded").asText());
    }

    /** The holder of a new key with that one role. */
    Sender withKeyFor(String role) {
        return holding(makeKey(role, "").ok());
    }

    Response makeKey(String role, String more) {
        return send("POST /_security/api_key", "{'name':'k','role_descriptors':{'r':" + role + "}" + more + "}");
    }

    static String role(String pattern, String privileges) {
        return "{'indices':[{'names':['" + pattern + "'],'privileges':['" + privileges.replace(" ", "','") + "']}]}";
    }

    /** Sends the headers, waits until they have been admitted, and sends the body only after something else has happened. */
    Response sendLate(String line, String body, Runnable meanwhile) {
        String chunk =
                body.isEmpty() ? "" : Integer.toHexString(body.length()) + "\r\n" + body.replace('\'', '"') + "\r\n";
        URI node = URI.create(url);
        try (Socket socket = https.sslContext().getSocketFactory().createSocket(node.getHost(), node.getPort())) {
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            socket.getOutputStream()
                    .write((line
                                    + " HTTP/1.1\r\nHost: h\r\nContent-Type: application/json\r\nConnection: close\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\nAuthorization: "
                                    + authorization + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            String status = in.readLine();
            meanwhile.run();
            if (status.contains(" 100 ")) {
                socket.getOutputStream().write((chunk + "0\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
                status = in.lines()
                        .filter(text -> text.startsWith("HTTP"))
                        .findFirst()
                        .orElseThrow();
            }
            return new Response(
                    Integer.parseInt(status.split(" ", -1)[1]), in.lines().collect(Collectors.joining("\n")));
        } catch (IOException e) {
            throw new UncheckedIOException(line, e);
        }
    }

    Response send(String line) {
        return send(line, "");
    }

    Response send(String line, String body) {
        String[] parts = line.split(" ", 2);
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + parts[1]))
                .method(
                        parts[0],
                        body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body.replace('\'', '"')))
                .header("Content-Type", "application/json")
                .header("Authorization", authorization)
                .timeout(Duration.ofSeconds(60))
                .build();
        try {
            var response = https.send(request, BodyHandlers.ofString());
            return new Response(response.statusCode(), response.body());
        } catch (IOException e) {
            throw new UncheckedIOException(line, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
