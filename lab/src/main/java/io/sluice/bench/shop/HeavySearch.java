package io.sluice.bench.shop;

/** One request of the heavy mix. */
public record HeavySearch(HeavyKind kind, String body) {}
