package io.sluice.bench.shop.model;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.ShopSearch;

/** A search and its answer, with times on the clock of the {@link WriteHistory}. */
public record SeenSearch(ShopSearch search, JsonNode answer, long sentNanos, long answeredNanos) {}
