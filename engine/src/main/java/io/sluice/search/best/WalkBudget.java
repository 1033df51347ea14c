package io.sluice.search.best;

import io.sluice.search.plan.StrategyAbandoned;
import java.io.IOException;
import java.util.List;

/** What a walk in a sort's order may cost before a scan of the matches would have been quicker. */
final class WalkBudget {
    /** Asking about a scattered document costs as much as scanning this many matches. */
    private static final int SCANNED_DOCS_A_CHECK = 12;

    /** And as much as reading this many values. */
    private static final int VALUES_A_CHECK = 16;

    /** Few enough not to matter beside the rest of a search. */
    private static final int FREE_CHECKS = 2_048;

    /** Keeps the list of contenders to a few hundred kilobytes, however many documents tie. */
    private static final int MAX_CONTENDERS = 16_384;

    /** In values read. */
    private long left;

    private final List<CompetingShard> shards;
    private long checked;

    private WalkBudget(long checks, List<CompetingShard> shards) {
        this.shards = shards;
        this.left = checks * VALUES_A_CHECK;
    }

    /** Abandons the strategy if the matches are so far apart that no walk is worth starting. */
    static WalkBudget forPageOf(int wanted, List<CompetingShard> shards) {
        long docs = 0;
        long scanned = 0;
        for (CompetingShard shard : shards) {
            docs += shard.docs();
            scanned += shard.accessFilter().scanLength();
        }
        long checks = FREE_CHECKS + scanned / SCANNED_DOCS_A_CHECK;
        // Later segments displace the hits of earlier ones, so each hit takes a few times the distance between matches.
        if (3.0 * wanted * docs / Math.max(1, scanned) > checks) throw new StrategyAbandoned("matches are far apart");
        return new WalkBudget(checks, shards);
    }

    /** Abandons the strategy once the walk is no longer worth its cost. */
    void spend(int valuesRead, int checks, int contendersSoFar) throws IOException {
        if (checked <= FREE_CHECKS && checked + checks > FREE_CHECKS) {
            long inRanges = 0;
            for (CompetingShard shard : shards) inRanges += shard.accessFilter().leftByRanges();
            left = Math.min(left, (FREE_CHECKS + inRanges / SCANNED_DOCS_A_CHECK) * VALUES_A_CHECK);
        }
        checked += checks;
        left -= valuesRead + (long) checks * VALUES_A_CHECK;
        if (left < 0 || contendersSoFar > MAX_CONTENDERS) throw new StrategyAbandoned("a scan would be quicker");
    }
}
