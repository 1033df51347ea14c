package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes, as its controller last counted them. The bucket is the one place that a node can still reach when it
 * hears from nobody. It is soft state: no write depends on it.
 *
 * @param epoch that of the layout which it was taken from
 * @param version the same
 * @param challenge 0, or a number put there by a node that wants to know whether this cluster still runs.
 *     Any of its nodes undoes an odd one, and only its controller an even one
 * @param beat 0, or a number that its controller changes every second because another could be elected beside it
 */
public record Roll(
        long epoch, long version, List<Entry> entries, long challenge, long beat, Orders orders, Office office) {
    /** That of a roll from before there were feature levels. */
    public static final int FIRST_LEVEL = 1;

    private static final int FORMAT_WITH_OFFICE = 4;

    /** For a controller that a coordinator has elected. */
    public Roll(long epoch, long version, List<Entry> entries, long challenge, long beat, Orders orders) {
        this(epoch, version, entries, challenge, beat, orders, Office.UNKNOWN);
    }

    /** Stands for the roll of a bucket that has none. */
    public static Roll before(int level) {
        return new Roll(0, 0, List.of(), 0, 0, Orders.NONE, new Office("", false, level));
    }

    /**
     * Who controls the cluster.
     *
     * @param controller the node that raised the epoch, or empty
     * @param rivalled whether an earlier controller may still be vouching for nodes
     * @param level the cluster's feature level
     */
    public record Office(String controller, boolean rivalled, int level) {
        static final Office UNKNOWN = new Office("", false, FIRST_LEVEL);
    }

    /**
     * A node.
     *
     * @param incarnation the run of its process that has the name, or 0 for none
     * @param contested whether an earlier process with the name may still be serving
     * @param highestLevel the newest feature level at which it can work
     */
    public record Entry(
            String name, String address, boolean alive, long incarnation, boolean contested, int highestLevel) {
        public Entry(String name, String address, boolean alive, long incarnation) {
            this(name, address, alive, incarnation, false, FIRST_LEVEL);
        }

        public Entry with(boolean nowAlive, boolean nowContested) {
            return new Entry(name, address, nowAlive, incarnation, nowContested, highestLevel);
        }

        private void writeTo(Encoder out) {
            out.string(name)
                    .string(address)
                    .flag(alive)
                    .fixedLong(incarnation)
                    .flag(contested)
                    .number(highestLevel);
        }

        private static Entry readFrom(Decoder in) {
            boolean old = in.format() < FORMAT_WITH_OFFICE;
            return new Entry(
                    in.string(),
                    in.string(),
                    in.flag(),
                    in.fixedLong(),
                    !old && in.flag(),
                    old ? FIRST_LEVEL : in.count());
        }
    }

    /** What was proposed in a ballot. It has no roll if the bucket had none. */
    public record Version(long ballot, @Nullable Roll roll) {}

    /**
     * What one of its keys holds.
     *
     * @param promised it accepts nothing from a lower ballot
     * @param bidder a random number by which the node that was promised that ballot knows it, or 0 once the ballot is used
     */
    public record Vote(long promised, long bidder, Version accepted) {
        /** That of a key which has never been written. */
        public static final Vote BLANK = accepting(new Version(0, null));

        public static Vote accepting(Version version) {
            return new Vote(version.ballot(), 0, version);
        }

        public byte[] encode() {
            return Envelope.ROLL.wrap(out -> out.number(promised)
                    .fixedLong(bidder)
                    .number(accepted.ballot())
                    .optional(accepted.roll(), Roll::writeTo));
        }

        public static Vote decode(byte[] bytes) {
            Decoder in = Envelope.ROLL.unwrap(bytes);
            return new Vote(in.number(), in.fixedLong(), new Version(in.number(), in.optional(Roll::readFrom)));
        }
    }

    public @Nullable Entry entry(String name) {
        return entries.stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Whether it has that name, for that run of a process or for one that its controller does not hear. */
    public boolean mayMean(String name, long incarnation) {
        Entry entry = entry(name);
        return entry != null && (entry.incarnation() == 0 || entry.incarnation() == incarnation);
    }

    /** Whether it has any of these runs of processes, by name. */
    public boolean sharesProcess(Map<String, Long> incarnations) {
        return entries.stream()
                .anyMatch(entry -> Long.valueOf(entry.incarnation()).equals(incarnations.get(entry.name())));
    }

    public Roll challenged(long number) {
        return new Roll(epoch, version, entries, number, beat, orders, office);
    }

    public Roll rivalled() {
        return new Roll(
                epoch,
                version,
                entries,
                challenge,
                beat,
                orders,
                new Office(office.controller(), true, office.level()));
    }

    /** The entries that have a process, alive or not. */
    public List<Entry> processes() {
        return entries.stream().filter(entry -> entry.incarnation() != 0).toList();
    }

    public List<Entry> liveEntries() {
        return entries.stream().filter(Entry::alive).toList();
    }

    private void writeTo(Encoder out) {
        orders.writeTo(out.number(epoch)
                .number(version)
                .list(entries, Entry::writeTo)
                .fixedLong(challenge)
                .fixedLong(beat));
        out.string(office.controller()).flag(office.rivalled()).number(office.level());
    }

    private static Roll readFrom(Decoder in) {
        return new Roll(
                in.number(),
                in.number(),
                in.list(Entry::readFrom),
                in.fixedLong(),
                in.fixedLong(),
                Orders.readFrom(in),
                in.format() < FORMAT_WITH_OFFICE ? Office.UNKNOWN : new Office(in.string(), in.flag(), in.count()));
    }
}
