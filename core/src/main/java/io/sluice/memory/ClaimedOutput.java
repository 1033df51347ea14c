package io.sluice.memory;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.OutputStream;

/** Collects an answer's bytes, and throws as {@link MemoryClaim#add} does when they outgrow the budget. For one thread. */
public final class ClaimedOutput extends OutputStream {
    /** Most answers are smaller, and never touch the claim. */
    private static final int STEP_BYTES = 64 << 10;

    private final MemoryClaim claim;
    private final ByteArrayBuilder blocks;
    private long claimedBytes;

    public ClaimedOutput(MemoryClaim claim, long expectedBytes) {
        this.claim = claim;
        this.blocks = new ByteArrayBuilder((int) Math.min(expectedBytes, STEP_BYTES));
    }

    @Override
    public void write(int value) {
        claimFor(1);
        blocks.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        claimFor(length);
        blocks.write(bytes, offset, length);
    }

    /** The bytes will exist twice, in blocks and joined. */
    private void claimFor(int more) {
        long unclaimed = (long) blocks.size() + more - claimedBytes;
        if (unclaimed < STEP_BYTES) return;
        claim.add(2 * unclaimed);
        claimedBytes += unclaimed;
    }

    /** For an array that the caller drops at once. */
    public byte[] finishUnclaimed() {
        long staying = claimedBytes;
        byte[] joined = finish();
        if (staying > 0) claim.release(staying);
        return joined;
    }

    /** The array stays in the claim. */
    public byte[] finish() {
        byte[] joined = blocks.toByteArray();
        blocks.reset();
        if (claimedBytes > 0) claim.release(claimedBytes);
        claimedBytes = 0;
        return joined;
    }
}
