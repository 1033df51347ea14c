package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes and its controller. It is soft state: no write depends on it.
 *
 * @param epoch rises with each controller
 * @param version rises with each change that this controller makes
 * @param challenge 0, or a <i>mark</i> by which somebody asks whether the controller still runs. It would remove the mark
 */
public record Roll(long epoch, long version, List<Entry> entries, long challenge, Orders orders, Office office) {
    /** That of a roll from before there were feature levels. */
    public static final int FIRST_LEVEL = 1;

    private static final int FORMAT_WITH_OFFICE = 4;
    private static final long UNUSED = 0;

    /** Stands for the roll of a bucket that has none. */
    public static Roll before(int level) {
        return new Roll(0, 0, List.of(), 0, Orders.NONE, new Office("", false, level));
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
        public Entry with(boolean nowAlive, boolean nowContested) {
            return new Entry(name, address, nowAlive, incarnation, nowContested, highestLevel);
        }

        private void writeTo(Encoder out, boolean old) {
            out.string(name).string(address).flag(alive).fixedLong(incarnation);
            if (!old) out.flag(contested).number(highestLevel);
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

        /** Its version does not rise with the feature level, since an older node would take that for damage, and replace it. */
        public byte[] encode() {
            Roll roll = accepted.roll();
            int format = roll == null || roll.predatesOffice() ? FORMAT_WITH_OFFICE - 1 : FORMAT_WITH_OFFICE;
            return Envelope.ROLL.wrap(
                    format,
                    out -> out.number(promised)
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

    /** Whether release 0.3.0 wrote it. Its nodes did not name their controller. */
    public boolean predatesOffice() {
        return office.controller().isEmpty();
    }

    public Roll challenged(long number) {
        return new Roll(epoch, version, entries, number, orders, office);
    }

    public Roll rivalled() {
        return new Roll(
                epoch, version, entries, challenge, orders, new Office(office.controller(), true, office.level()));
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
                .list(entries, (entry, _) -> entry.writeTo(out, predatesOffice()))
                .fixedLong(challenge)
                .fixedLong(UNUSED));
        if (!predatesOffice())
            out.string(office.controller()).flag(office.rivalled()).number(office.level());
    }

    private static Roll readFrom(Decoder in) {
        long epoch = in.number();
        long version = in.number();
        List<Entry> entries = in.list(Entry::readFrom);
        long challenge = in.fixedLong();
        var _ = in.fixedLong();
        return new Roll(
                epoch,
                version,
                entries,
                challenge,
                Orders.readFrom(in),
                in.format() < FORMAT_WITH_OFFICE ? Office.UNKNOWN : new Office(in.string(), in.flag(), in.count()));
    }
}
