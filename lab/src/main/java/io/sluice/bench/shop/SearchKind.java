package io.sluice.bench.shop;

import java.util.Locale;

/** The kinds of search that are reported apart. */
public enum SearchKind {
    TEXT(30),
    TEXT_FACETS(24),
    TEXT_SORTED(12),
    BROWSE(8),
    BROWSE_FACETS(14),
    PAGE_FROM(7),
    PAGE_AFTER(5);

    final int percent;

    SearchKind(int percent) {
        this.percent = percent;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
