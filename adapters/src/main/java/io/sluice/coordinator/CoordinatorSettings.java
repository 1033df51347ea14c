package io.sluice.coordinator;

import io.sluice.option.Arguments.MistakeException;
import io.sluice.security.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator process.
 *
 * @param id this member's position in {@code members}, from 1
 * @param members {@code host:quorumPort:electionPort} of every member, or none for a coordinator that runs alone
 */
public record CoordinatorSettings(
        Path directory,
        String bindHost,
        int port,
        int id,
        List<String> members,
        @Nullable Security security) {
    public CoordinatorSettings {
        members = List.copyOf(members);
        if (port < 1 || port > 0xFFFF) throw new MistakeException("--port must be from 1 to 65535, was " + port);
        if (members.size() == 1) throw new MistakeException("--members needs at least two; leave it out to run alone");
        if (members.isEmpty() ? id != 0 : id < 1 || id > members.size()) {
            throw new MistakeException("--id must be this member's position in --members, counting from 1");
        }
        for (String member : members) {
            if (!member.matches(".+:[0-9]{1,5}:[0-9]{1,5}")) {
                throw new MistakeException("a member is host:quorumPort:electionPort, not [" + member + "]");
            }
        }
    }

    Properties toZooKeeperProperties() {
        Properties properties = new Properties();
        properties.putAll(Map.of(
                "dataDir", directory.toAbsolutePath().toString(),
                "tickTime", "500",
                "initLimit", "10",
                "syncLimit", "5",
                "cnxTimeout", "2000",
                "maxClientCnxns", "0",
                "admin.enableServer", "false",
                // What is on disk is never read again, so a slow disk need not slow an election.
                "forceSync", "no",
                "preAllocSize", "1024"));
        for (int i = 0; i < members.size(); i++) properties.put("server." + (i + 1), members.get(i));
        String portKey = security == null ? "clientPort" : "secureClientPort";
        properties.put(portKey, Integer.toString(port));
        properties.put(portKey + "Address", bindHost);
        if (security != null) {
            properties.put("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
            properties.put("sslQuorum", "true");
            properties.putAll(ZooKeeperTls.settings("ssl.", security));
            properties.putAll(ZooKeeperTls.settings("ssl.quorum.", security));
        }
        return properties;
    }
}
