package io.sluice.sim;

import java.lang.reflect.Field;
import java.math.BigInteger;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.StringHelper;

/**
 * Gives one simulation the same segment ids in each run. An id is compressed with its segment's description, so it changes the file's
 * size by a few bytes, and sizes decide merges and packs.
 */
final class SegmentIds {
    private static final ThreadLocal<Random> SOURCE = ThreadLocal.withInitial(ThreadLocalRandom::current);

    static {
        try {
            synchronized (lucenes("idLock").get(null)) {
                lucenes("nextId").set(null, new Counter());
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Lucene makes its ids in another way", e);
        }
    }

    private final Random ids = new Random(0);

    /** The body of a thread that takes its ids from here. */
    Runnable usedBy(Runnable body) {
        return () -> {
            SOURCE.set(ids);
            body.run();
        };
    }

    private static Field lucenes(String name) throws NoSuchFieldException {
        Field field = StringHelper.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** Stands in for Lucene's counter of ids. Seeding that would not do, since the schedules that run side by side share it. */
    private static final class Counter extends BigInteger {
        private static final long serialVersionUID = 1;

        Counter() {
            super("0");
        }

        @Override
        public byte[] toByteArray() {
            byte[] id = new byte[StringHelper.ID_LENGTH];
            SOURCE.get().nextBytes(id);
            return id;
        }

        @Override
        public BigInteger add(BigInteger one) {
            return this;
        }

        @Override
        public BigInteger and(BigInteger mask) {
            return this;
        }
    }
}
