package io.sluice.catalog;

import io.sluice.access.Keyring;
import io.sluice.error.SluiceException;
import io.sluice.format.Pin;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that the catalog has from feature level 3 on, each a tagged field. They are stored with it, and sent whole to every node when
 * one changes. Below that level, a change that sets any of them is refused.
 *
 * @param pins those that are stored as such, at most one for each holder. {@link CatalogPins} adds the rest.
 * @param access null while there are no keys or roles
 * @param alone whether the cluster has had just one node since its first index. One that has lost its other nodes is not alone
 */
public record CatalogExtensions(
        @Tag(value = 1, critical = true) List<Pin> pins,
        @Tag(value = 2, critical = true) List<Attachment> attachments,
        @Tag(value = 9, critical = true) @Nullable Keyring access,
        @Tag(value = 5, critical = true) Following following,
        @Tag(10) boolean alone,
        UnknownFields unknown) {
    public static final CatalogExtensions NONE =
            new CatalogExtensions(List.of(), List.of(), null, Following.NONE, false, UnknownFields.NONE);

    private static final int MAX_ATTACHMENTS = 1_000;

    /** A follower may have to hold them all at once. */
    private static final long MAX_ATTACHED_BYTES = 64 << 20;

    public CatalogExtensions {
        pins = List.copyOf(pins);
        attachments = List.copyOf(attachments);
    }

    /** It replaces any pin of the same holder. */
    public CatalogExtensions with(Pin pin) {
        Stream<Pin> others = pins.stream().filter(other -> !other.holder().equals(pin.holder()));
        return withPins(Stream.concat(others, Stream.of(pin)));
    }

    public CatalogExtensions withoutPins(List<Pin> removed) {
        return withPins(pins.stream().filter(pin -> !removed.contains(pin)));
    }

    private CatalogExtensions withPins(Stream<Pin> next) {
        return new CatalogExtensions(next.toList(), attachments, access, following, alone, unknown);
    }

    public CatalogExtensions with(Following next) {
        return new CatalogExtensions(pins, attachments, access, next, alone, unknown);
    }

    public CatalogExtensions withAlone(boolean next) {
        return new CatalogExtensions(pins, attachments, access, following, next, unknown);
    }

    public Keyring keyring() {
        return access == null ? Keyring.EMPTY : access;
    }

    public CatalogExtensions with(Keyring next) {
        return new CatalogExtensions(
                pins, attachments, next.equals(Keyring.EMPTY) ? null : next, following, alone, unknown);
    }

    public @Nullable Attachment attachment(String kind, String name) {
        for (Attachment each : attachments) {
            if (each.is(kind, name)) return each;
        }
        return null;
    }

    public @Nullable Attachment attachment(long tag) {
        for (Attachment each : attachments) {
            if (each.tag() == tag) return each;
        }
        return null;
    }

    /** Each takes the place of any of its kind and name. It throws a 400 if they are too many together. */
    public CatalogExtensions attaching(List<Attachment> added) {
        List<Attachment> all = new ArrayList<>(attachments);
        for (Attachment one : added) {
            all.removeIf(other -> other.is(one.kind(), one.name()));
            all.add(one);
        }
        // A set's next version will take its place, so only the larger of the two counts.
        Map<List<String>, Long> sizes = new HashMap<>();
        for (Attachment each : all) sizes.merge(SynonymSets.placeOf(each), each.bytes(), Math::max);
        if (sizes.size() > MAX_ATTACHMENTS
                || sizes.values().stream().mapToLong(Long::longValue).sum() > MAX_ATTACHED_BYTES)
            throw SluiceException.illegalArgument("a cluster may store " + MAX_ATTACHMENTS
                    + " objects such as ranking models, synonyms sets and search templates, with "
                    + (MAX_ATTACHED_BYTES >> 20) + " MB in all once compressed. Delete some");
        return withAttachments(all);
    }

    public CatalogExtensions detaching(Predicate<Attachment> unwanted) {
        return withAttachments(attachments.stream().filter(unwanted.negate()).toList());
    }

    CatalogExtensions withAttachments(List<Attachment> next) {
        return new CatalogExtensions(pins, next, access, following, alone, unknown);
    }
}
