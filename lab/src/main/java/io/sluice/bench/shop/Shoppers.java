package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.traffic.Seeds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An endless series of searches. A set share repeats one of the last minute, and the rest differ from all of those. A later page
 * follows a full page that was {@linkplain #saw seen}; the other searches depend on the seed alone. One thread at a time uses it.
 */
public final class Shoppers {
    private static final int OPEN_PAGES = 256;
    private static final int OLDER_PAGES = 20_000;
    private static final int DEEPEST_HIT = 1_000;
    /** A tiny catalog may have nothing new to ask. */
    private static final int DRAWS_FOR_A_NEW_SEARCH = 50;

    /**
     * Shares of the traffic, from 0 to 1.
     *
     * @param anyWord of the searches with words, those that need only one of them
     * @param boosted of the searches with words, those with a {@code function_score}
     */
    public record Habits(Set<SearchKind> kinds, double repeats, double anyWord, double boosted) {
        public Habits withRepeats(double share) {
            return new Habits(kinds, share, anyWord, boosted);
        }
    }

    private record FullPage(ShopSearch search, JsonNode lastSortValues) {}

    /** A shopper turns a page some hundred searches after seeing it. Older ones serve where only later pages are sent. */
    private static final class OpenPages {
        final Deque<FullPage> fresh = new ArrayDeque<>();
        final Deque<FullPage> older = new ArrayDeque<>();

        void add(FullPage page) {
            fresh.addLast(page);
            if (fresh.size() > OPEN_PAGES) older.addLast(fresh.removeFirst());
            if (older.size() > OLDER_PAGES) older.removeFirst();
        }

        @Nullable
        FullPage take() {
            return fresh.isEmpty() ? older.pollLast() : fresh.removeFirst();
        }
    }

    /** The searches of one kind in the last minute. */
    private static final class Recent {
        final List<ShopSearch> ring = new ArrayList<>();
        final Map<ShopSearch, Integer> counts = new HashMap<>();
        long added;

        void add(ShopSearch search, int limit) {
            counts.merge(search, 1, Integer::sum);
            if (ring.size() < limit) ring.add(search);
            else counts.compute(ring.set((int) (added % limit), search), (_, n) -> n == null || n == 1 ? null : n - 1);
            added++;
        }
    }

    private final Habits habits;
    private final int searchesPerMinute;
    /** Each as often as its share. */
    private final List<SearchKind> kinds = new ArrayList<>();

    private final SplittableRandom random;
    private final SplittableRandom paging;
    private final SearchForms forms;
    private final SearchForms unseenForms;
    private final Map<SearchKind, Recent> recent = new EnumMap<>(SearchKind.class);
    private final OpenPages numbered = new OpenPages();
    private final OpenPages scrolled = new OpenPages();

    public Shoppers(ShopCatalog catalog, Habits habits, int searchesPerMinute, long seed) {
        this.habits = habits;
        this.searchesPerMinute = searchesPerMinute;
        for (SearchKind kind : SearchKind.values()) {
            if (habits.kinds().contains(kind)) kinds.addAll(Collections.nCopies(kind.percent, kind));
        }
        this.random = Seeds.random(seed, -4);
        this.paging = Seeds.random(seed, -5);
        this.forms = new SearchForms(catalog, habits, random);
        this.unseenForms = new SearchForms(catalog, habits, paging);
    }

    public ShopSearch next() {
        return next(kinds.get(random.nextInt(kinds.size())));
    }

    /** With no full page to follow, a later page is one of a category by {@code from}. */
    public ShopSearch next(SearchKind kind) {
        boolean later = kind == SearchKind.PAGE_FROM || kind == SearchKind.PAGE_AFTER;
        SplittableRandom draws = later ? paging : random;
        Recent sent = recent.computeIfAbsent(kind, _ -> new Recent());
        ShopSearch search;
        // Drawing from what was sent, repeats included, makes a few searches far more popular than the rest.
        if (!sent.ring.isEmpty() && draws.nextDouble() < habits.repeats()) {
            search = sent.ring.get(draws.nextInt(sent.ring.size()));
        } else {
            int left = DRAWS_FOR_A_NEW_SEARCH;
            do search = later ? laterPage(kind) : forms.firstPage(kind);
            while (sent.counts.containsKey(search) && --left > 0);
        }
        sent.add(search, Math.max(1, (int) ((long) searchesPerMinute * kind.percent / kinds.size())));
        return search;
    }

    /** Takes the {@code hits.hits} of an answer. */
    public void saw(ShopSearch search, JsonNode hits) {
        if (hits.size() >= search.page().size()) sawFullPage(search, hits.get(hits.size() - 1));
    }

    public void sawFullPage(ShopSearch search, JsonNode lastHit) {
        ShopPage page = search.page();
        if (page.from() > DEEPEST_HIT) return;
        boolean scrolls = page.after() != null
                || (page.from() == 0 && page.ranking() != ShopPage.Ranking.RELEVANCE && paging.nextBoolean());
        (scrolls ? scrolled : numbered).add(new FullPage(search, lastHit.path("sort")));
    }

    private ShopSearch laterPage(SearchKind kind) {
        FullPage before = (kind == SearchKind.PAGE_AFTER ? scrolled : numbered).take();
        ShopSearch search = before == null ? unseenForms.firstPage(SearchKind.BROWSE) : before.search();
        ShopPage page = search.page();
        if (before != null && kind == SearchKind.PAGE_AFTER)
            return search.turnedTo(
                    new ShopPage(page.ranking(), 0, page.size(), before.lastSortValues(), page.wholeSource()));
        int turned = paging.nextInt(4) > 0 ? 1 : paging.nextInt(2, 10);
        return search.turnedTo(new ShopPage(
                page.ranking(), page.from() + turned * page.size(), page.size(), null, page.wholeSource()));
    }
}
