package io.sluice.memory;

import java.util.concurrent.Semaphore;

/**
 * The heap that all of a node's requests hold, from a request's first byte until its client has read the answer, calls
 * between nodes included. Nobody waits for it, except for work that was refused to let go. Thread-safe.
 *
 * <p>Large requests leave some of it to small ones. Those that are still arriving leave more to those under way, or new bodies
 * could take all the room that older ones need to finish. When the node's other accounts leave it less than its limit, those parts shrink with it.
 */
public final class MemoryBudget {
    /** A claim up to this size is small. */
    static final long SMALL_BYTES = 256 << 10;

    /** For work that no client can multiply, and for tests. */
    public static final MemoryBudget UNLIMITED = new MemoryBudget(Long.MAX_VALUE / 4);

    private final MemoryLedger ledger;
    private final Account account;

    /** A claim that {@link MemoryClaim#addOrGiveWay} refuses has it until it has let go. */
    final Semaphore turnToGiveWay = new Semaphore(1);

    /** One that shares its ledger with nothing. */
    public MemoryBudget(long limitBytes) {
        this.ledger = new MemoryLedger(2 * limitBytes);
        this.account = ledger.account("alone", limitBytes);
    }

    MemoryBudget(MemoryLedger ledger, Account account) {
        this.ledger = ledger;
        this.account = account;
    }

    /** An empty claim, for work that is under way. */
    public MemoryClaim open() {
        return new MemoryClaim(this, false);
    }

    /** An empty claim for a client's request, which yields to all others until {@link MemoryClaim#arrived}. */
    public MemoryClaim openForArrival() {
        return new MemoryClaim(this, true);
    }

    /** The budget of another account in the same ledger, which is opened if it is new. */
    public MemoryBudget beside(String name, long limitBytes) {
        return new MemoryBudget(ledger, ledger.account(name, limitBytes));
    }

    public long limitBytes() {
        return account.limitBytes();
    }

    public long usedBytes() {
        return account.usedBytes();
    }

    /** How often a claim could not grow. */
    public long refusals() {
        return account.refusals();
    }

    /** How full a claim of that size may make the budget on a node that has room for all of it. */
    long ceiling(long claimBytes, boolean arriving) {
        return Account.part(limitBytes(), sixteenths(claimBytes, arriving));
    }

    private static int sixteenths(long claimBytes, boolean arriving) {
        boolean small = claimBytes <= SMALL_BYTES;
        return arriving ? (small ? 15 : 9) : (small ? 16 : 14);
    }

    /** @param forfeit what is given back if there is no room, in the same step */
    boolean tryTake(long bytes, long claimBytes, boolean arriving, long forfeit) {
        return account.tryTake(bytes, sixteenths(claimBytes, arriving), forfeit);
    }

    void change(long bytes) {
        account.force(bytes);
    }

    String describe() {
        long room = account.roomBytes();
        String own = "those under way on this node hold " + (usedBytes() >> 20) + " of " + (room >> 20) + " MB";
        return room < limitBytes() ? own + ", since " + ledger.describe() : own;
    }
}
