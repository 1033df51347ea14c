package io.sluice.snapshot;

import io.sluice.catalog.CatalogService;
import io.sluice.format.Pin;
import io.sluice.runtime.Expiry;
import io.sluice.runtime.Fibers;
import java.util.List;

/** Removes expired pins from the catalog. Every node watches their ages, so a new controller need not start again. For fibers only. */
final class PinExpiry {
    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Expiry<Pin> ages;

    PinExpiry(Fibers fibers, CatalogService catalogs, long graceMillis) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.ages = new Expiry<>(fibers, Expiry.GRACES_PER_TRIAL * graceMillis);
    }

    /** The pins that have expired. It must be called every few seconds, and makes no request. */
    List<Pin> watch() {
        List<Pin> pins = catalogs.current().extensions().pins();
        ages.watch(pins);
        return pins.stream().filter(this::isExpired).toList();
    }

    private boolean isExpired(Pin pin) {
        Pin.Lifetime lifetime = pin.expiry();
        return lifetime != null && ages.isOlder(pin, lifetime.startMillis(), lifetime.lengthMillis());
    }

    /** A pin that was renewed meanwhile is another record, and stays. */
    void remove(List<Pin> expired) {
        fibers.await(
                catalogs.update(catalog -> catalog.with(catalog.extensions().withoutPins(expired))));
    }
}
