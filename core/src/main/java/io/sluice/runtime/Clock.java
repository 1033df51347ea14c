package io.sluice.runtime;

/** This machine's two clocks. Their readings are never compared with another machine's. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long millis() {
            return System.nanoTime() / 1_000_000;
        }

        @Override
        public long wallMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public WallReadings wallReadings() {
            return WallReadings.SYSTEM;
        }
    };

    /** Never goes backward, but may stand still while the machine is suspended. */
    long millis();

    /** Goes on during a suspension, but may jump either way. */
    long wallMillis();

    /** A process's clock gives the same to all callers, so that one that comes late knows of earlier steps too. */
    default WallReadings wallReadings() {
        return new WallReadings(this);
    }
}
