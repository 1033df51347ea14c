package io.sluice.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.binary.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Feeds a decoder spoilt copies of good input. It may accept one or call it corrupt, in little memory, and nothing else. */
public final class Fuzzer {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final long MAX_ALLOCATED_BYTES = 4 << 20;
    private static final List<String> AWKWARD =
            List.of("00", "80", "ffffffff07", "ffffffff0f", "ffffffffffffffff7f", "ffffffffffffffffff01", "2e2e2f");
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();

    private Fuzzer() {}

    public static void run(List<byte[]> samples, Consumer<byte[]> decoder) {
        assertThat(samples).isNotEmpty().allSatisfy(decoder);
        Random random = new Random(SEED);
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            byte[] input = samples.get(random.nextInt(samples.size()));
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) input = spoil(input, random);
            if (!accepts(decoder, input, "round " + round + " of -Dfuzz.seed=" + SEED)) refused++;
        }
        assertThat(refused).isPositive();
    }

    public static boolean accepts(Consumer<byte[]> decoder, byte[] input, String where) {
        long classes = CLASSES.getTotalLoadedClassCount();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        boolean accepted = decodes(decoder, input, where);
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        // The first input to reach a library also pays for loading its classes. Only that one is measured again.
        if (allocated >= MAX_ALLOCATED_BYTES && CLASSES.getTotalLoadedClassCount() > classes)
            return accepts(decoder, input, where);
        assertThat(allocated).as(where).isLessThan(MAX_ALLOCATED_BYTES);
        return accepted;
    }

    private static boolean decodes(Consumer<byte[]> decoder, byte[] input, String where) {
        try {
            decoder.accept(input);
            return true;
        } catch (CorruptDataException _) {
            return false;
        } catch (RuntimeException | Error e) {
            throw new AssertionError(where, e);
        }
    }

    /** Replaces a short range with nothing, noise or an extreme number, or cuts the end off. */
    private static byte[] spoil(byte[] input, Random random) {
        int from = random.nextInt(input.length + 1);
        int to = random.nextInt(20) == 0 ? input.length : Math.min(input.length, from + random.nextInt(3));
        byte[] noise = new byte[random.nextInt(3)];
        random.nextBytes(noise);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(input, 0, from);
        out.writeBytes(
                random.nextBoolean() ? noise : HexFormat.of().parseHex(AWKWARD.get(random.nextInt(AWKWARD.size()))));
        out.write(input, to, input.length - to);
        return out.toByteArray();
    }
}
