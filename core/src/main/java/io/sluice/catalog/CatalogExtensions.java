package io.sluice.catalog;

import io.sluice.format.Pin;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parts that the catalog has from feature level 3 on, each a tagged field. They are stored with it, and sent whole to every node when
 * one changes. Below that level, a change that sets any of them is refused.
 *
 * @param pins those that are stored as such, at most one for each holder. {@link CatalogPins} adds the rest.
 */
public record CatalogExtensions(
        @Tag(value = 1, critical = true) List<Pin> pins, UnknownFields unknown) {
    public static final CatalogExtensions NONE = new CatalogExtensions(List.of(), UnknownFields.NONE);

    public CatalogExtensions {
        pins = List.copyOf(pins);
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
        return new CatalogExtensions(next.toList(), unknown);
    }
}
