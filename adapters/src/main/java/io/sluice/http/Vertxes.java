package io.sluice.http;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts Vert.x. */
public final class Vertxes {
    private static final Logger LOG = LoggerFactory.getLogger(Vertxes.class);

    private Vertxes() {}

    public static Vertx start() {
        return start(new VertxOptions());
    }

    public static Vertx start(VertxOptions options) {
        // It would otherwise make a folder for files from the class path, and a process that is killed leaves that
        // behind.
        options.getFileSystemOptions().setClassPathResolvingEnabled(false);
        Vertx vertx = Vertx.vertx(options.setPreferNativeTransport(true));
        if (!vertx.isNativeTransportEnabled() && System.getProperty("os.name").equals("Linux")) {
            LOG.warn(
                    "epoll cannot be used, so sockets cost more, requests are dated less exactly and a stop may reset connections: {}",
                    String.valueOf(vertx.unavailableNativeTransportCause()));
        }
        return vertx;
    }
}
