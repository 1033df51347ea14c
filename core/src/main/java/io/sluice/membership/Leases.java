package io.sluice.membership;

import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.Layout;
import io.sluice.format.Roll;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this process may take for granted, by the last word of a controller that vouched for it or by its own last read of the roll.
 * Its layout cannot say: a node that is paused or cut off never gets the one that counts it out. Any thread may ask.
 */
public final class Leases implements SharedCatalog.Footing {
    /** A controller that works is never silent for so long, and no successor can be in office yet. */
    private static final long CONTROLLER_OVERDUE_MILLIS = MembershipTimes.LONGEST_PROBE_GAP + 3 * MembershipTimes.TICK;

    /** What the roll said of this process at some instant after {@code at}. */
    private record Word(Moment at, boolean named, boolean alive, boolean contested) {
        boolean isSole() {
            return named && !contested;
        }
    }

    private final MemberContext node;
    private volatile @Nullable Word word;
    private volatile @Nullable Moment namedAt;
    private volatile @Nullable Moment soleAt;
    private volatile long soleSince;
    private volatile @Nullable Moment vouchedAt;
    private volatile long vouchHeardAt;
    private volatile long knownSince;
    private volatile boolean aliveWhenVouched;
    private volatile boolean wasVouchedFor;
    private volatile boolean revoked;
    private volatile boolean strays = true;
    private volatile int level;
    private volatile List<String> liveAddresses = List.of();

    Leases(MemberContext node) {
        this.node = node;
        this.level = node.settings().foundLevel();
    }

    /** Whether it is told of every change of the catalog before that is acknowledged. */
    @Override
    public boolean isLiveMember() {
        return aliveWhenVouched && knowsMembers();
    }

    /** Whether changes that miss it wait out a read of the catalog. A controller that vouched has seen to that, and so does every later one. */
    public boolean isKnown() {
        return wasVouchedFor && holdsItsName();
    }

    @Override
    public long knownMillis() {
        return isKnown() ? node.now() - knownSince : 0;
    }

    @Override
    public boolean missesController() {
        return node.now() - vouchHeardAt > CONTROLLER_OVERDUE_MILLIS;
    }

    @Override
    public boolean knowsMembers() {
        return isWithin(vouchedAt, SafetyTimes.CATALOG_LEASE);
    }

    @Override
    public List<String> liveAddresses() {
        return liveAddresses;
    }

    /**
     * For how long no other process can have confirmed a refresh in its name, or -1 if one still may. Its copies serve only on proofs
     * from within that time.
     */
    public long soleForMillis() {
        return isWithin(soleAt, SafetyTimes.NAME_LEASE) ? node.now() - soleSince : -1;
    }

    /** Whether the roll has named it lately, even if another process had the name just before. */
    public boolean holdsItsName() {
        // A later roll that lacks it does not cut that short. Its successor waits in any case, and the roll may only
        // have been lost.
        return isWithin(namedAt, SafetyTimes.NAME_LEASE);
    }

    /** Whether another process with its name may be serving, so that refreshes must wait. */
    public boolean mayHaveTwin() {
        Word last = word;
        return last == null || !last.isSole() || !isWithin(last.at(), SafetyTimes.NAME_LEASE);
    }

    /** Whether it was last told that it must wait for an earlier process with its name. */
    public boolean isContested() {
        Word last = word;
        return last == null || (!last.isSole() && soleForMillis() < 0);
    }

    /** Whether a process that the layout does not list may be serving, so that changes of the catalog must wait out its lease. */
    public boolean mayHaveStrays() {
        return strays || !knowsMembers();
    }

    /** The cluster's feature level, or a lower one that it had. It never falls, and every member can work at it. */
    public int level() {
        return level;
    }

    boolean isCountedAlive() {
        Word last = word;
        return last != null && last.alive() && isWithin(last.at(), SafetyTimes.NAME_LEASE);
    }

    boolean isOutside() {
        Word last = word;
        return last == null || !last.named();
    }

    long unvouchedMillis() {
        Moment last = vouchedAt;
        return last == null ? Long.MAX_VALUE : last.ageMillis();
    }

    /** A probe may have waited out a pause in a buffer, so it counts only from the answer that it confirms. */
    void onVouch(Heartbeat.Vouch vouch, Moment answeredAt, Layout layout) {
        boolean alive = layout.isAlive(node.name());
        if (alive && !isLiveMember()) node.memberHost().onReturn();
        strays = vouch.strays() || vouch.layoutVersion() != layout.version();
        learnOfLevel(vouch.level());
        if (note(new Word(answeredAt, true, alive, vouch.contested()))) wasVouchedFor = true;
        aliveWhenVouched = alive;
        vouchedAt = answeredAt;
        vouchHeardAt = node.now();
    }

    /** A successor that every node has answered need not wait for the words of the last controller to run out. */
    void onNewController() {
        vouchedAt = null;
    }

    /** Ends every lease now and for good, since the process that has its name is not waiting for them to run out. */
    void revoke() {
        revoked = true;
    }

    /** However briefly, so changes may have passed it by. */
    void onCountedOut() {
        aliveWhenVouched = false;
    }

    /** Its layout has lost a node, which the last word did not count among the strays. */
    void onNodeUnlisted() {
        strays = true;
    }

    void onMembers(Layout layout) {
        liveAddresses = layout.nodes().values().stream()
                .filter(Layout.Member::alive)
                .map(Layout.Member::transportAddress)
                .toList();
    }

    void onRoll(@Nullable Roll roll, Moment sentAt) {
        Roll.Entry own = roll == null ? null : roll.entry(node.name());
        if (roll != null) learnOfLevel(roll.office().level());
        if (own != null && own.incarnation() == node.self().incarnation())
            note(new Word(sentAt, true, own.alive(), own.contested()));
        else if (note(new Word(sentAt, false, false, true))) wasVouchedFor = false;
    }

    private void learnOfLevel(int reached) {
        if (reached <= level) return;
        node.memberHost().onLevel(reached);
        level = reached;
    }

    private boolean note(Word next) {
        Word last = word;
        if (last != null && next.at().millis() < last.at().millis()) return false;
        // Before anything that makes it known, since other threads ask.
        if (!isKnown()) knownSince = node.now();
        if (next.isSole()) {
            // A process is let in again only once it has read that it is out, so a mere lapse hides no other.
            if ((last == null || !last.isSole()) && soleForMillis() < 0) soleSince = node.now();
            soleAt = next.at();
        }
        word = next;
        if (next.named()) namedAt = next.at();
        return true;
    }

    private boolean isWithin(@Nullable Moment moment, long millis) {
        return !revoked && moment != null && moment.ageMillis() < millis;
    }
}
