package io.sluice.script.runtime;

/** A map or list of ours, where Painless has one of the JDK's. A script that tests for that class, or casts to it, cannot tell. */
public interface StandIn {
    Class<?> standsFor();
}
