package io.sluice.search.serve;

import io.sluice.index.ShardView;
import java.util.concurrent.atomic.AtomicInteger;

/** A view with several users, which closes when the last one lets go. Any thread may call it. */
final class SharedView {
    private final ShardView view;
    private final AtomicInteger users = new AtomicInteger(1);

    SharedView(ShardView view) {
        this.view = view;
    }

    ShardView view() {
        return view;
    }

    /** Only a present user may add another. */
    SharedView retain() {
        users.incrementAndGet();
        return this;
    }

    void release() {
        if (users.decrementAndGet() == 0) view.close();
    }
}
