package io.sluice.sim;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One process's knowledge of the layout. */
public final class SimView implements ClusterView {
    private final String name;
    private final List<Consumer<Layout>> listeners = new ArrayList<>();
    private Layout layout = Layout.NONE;

    public SimView(String name) {
        this.name = name;
    }

    public void accept(Layout next) {
        if (!Stamp.of(next).isAfter(Stamp.of(layout))) return;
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
}
