package io.sluice.id;

/** Sluice's own release. Clients are told another version: that of the OpenSearch API which it follows. */
public final class Release {
    public static final String VERSION = "0.7.0";

    private Release() {}
}
