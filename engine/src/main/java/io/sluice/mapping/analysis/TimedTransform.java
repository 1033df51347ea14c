package io.sluice.mapping.analysis;

import com.ibm.icu.text.Replaceable;
import com.ibm.icu.text.Transliterator;

/** A transform that can be stopped within a token. Some rules look to the token's end at each of its characters. For one thread. */
final class TimedTransform extends Transliterator {
    private static final int LOOKS_BETWEEN_CHECKS = 1 << 10;

    private final Transliterator transform;
    private final Runnable check;
    private int looks;

    TimedTransform(Transliterator transform, Runnable check) {
        super(transform.getID(), null);
        this.transform = transform;
        this.check = check;
    }

    @Override
    public void filteredTransliterate(Replaceable text, Position position, boolean incremental) {
        transform.filteredTransliterate(new Watched(text), position, incremental);
    }

    @Override
    protected void handleTransliterate(Replaceable text, Position position, boolean incremental) {
        filteredTransliterate(text, position, incremental);
    }

    private final class Watched implements Replaceable {
        private final Replaceable text;

        Watched(Replaceable text) {
            this.text = text;
        }

        private Replaceable look() {
            if (++looks % LOOKS_BETWEEN_CHECKS == 0) check.run();
            return text;
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int offset) {
            return look().charAt(offset);
        }

        @Override
        public int char32At(int offset) {
            return look().char32At(offset);
        }

        @Override
        public void getChars(int start, int limit, char[] target, int targetStart) {
            look().getChars(start, limit, target, targetStart);
        }

        @Override
        public void replace(int start, int limit, String replacement) {
            look().replace(start, limit, replacement);
        }

        @Override
        public void replace(int start, int limit, char[] replacement, int from, int length) {
            look().replace(start, limit, replacement, from, length);
        }

        @Override
        public void copy(int start, int limit, int target) {
            look().copy(start, limit, target);
        }

        @Override
        public boolean hasMetaData() {
            return text.hasMetaData();
        }
    }
}
