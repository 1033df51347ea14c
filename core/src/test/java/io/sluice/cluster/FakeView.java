package io.sluice.cluster;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One process's knowledge of the layout, which a test hands to it. */
public final class FakeView implements ClusterView {
    private final String name;
    private final List<Consumer<Layout>> listeners = new CopyOnWriteArrayList<>();
    private volatile Layout layout = Layout.NONE;
    private volatile boolean unled;
    private volatile boolean twin;
    private volatile LongSupplier soleFor = ClusterView.super::soleForMillis;

    public FakeView(String name) {
        this.name = name;
    }

    public void accept(Layout next) {
        if (!LayoutVersion.of(next).isAfter(LayoutVersion.of(layout))) return;
        layout = next;
        listeners.forEach(listener -> listener.accept(next));
    }

    @Override
    public String localNode() {
        return name;
    }

    @Override
    public Layout layout() {
        return layout;
    }

    @Override
    public void onChange(Consumer<Layout> listener) {
        listeners.add(listener);
    }

    public void setUnled(boolean next) {
        unled = next;
    }

    @Override
    public boolean isUnled() {
        return unled;
    }

    public void setMayHaveTwin(boolean next) {
        twin = next;
    }

    public void setSoleFor(LongSupplier millis) {
        soleFor = millis;
    }

    @Override
    public long soleForMillis() {
        return soleFor.getAsLong();
    }

    @Override
    public boolean mayHaveTwin() {
        return twin;
    }
}
