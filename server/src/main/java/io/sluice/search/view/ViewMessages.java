package io.sluice.search.view;

import io.sluice.access.Scope;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.schema.Appended;
import io.sluice.schema.Codec;
import io.sluice.schema.EncodedBy;
import io.sluice.schema.Tag;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.SortTypes;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node asks the home of a scroll or a point in time, and the replies. */
final class ViewMessages {
    private ViewMessages() {}

    record NextPage(
            String id,
            long afterPage,
            long keepAliveMillis,
            boolean totalAsInt,
            boolean maySeeHidden,
            @Tag(value = 1, critical = true) @Nullable Scope scope) {}

    /** The alias is one to look up among those of the view's opening, or {@link OpeningAliases#ALL}. */
    record BeginSearch(
            String id,
            long keepAliveMillis,
            Duration timeout,
            SortTypes sort,
            @Tag(1) @Appended @Nullable String alias,
            @Tag(2) @Nullable Scope scope) {}

    /** It has aliases if the request had one. */
    record Begun(
            @EncodedBy(ShardList.class) List<ShardRef> shards,
            long leaseMillis,
            boolean mixesSortTypes,
            @Tag(1) @Appended @Nullable OpeningAliases aliases) {}

    record Close(
            String id,
            FixedViews.Kind kind,
            @Tag(value = 1, critical = true) @Nullable Scope scope) {}

    record ListViews(FixedViews.Kind kind) {}

    record Views(List<FixedViews.Description> views) {}

    static final class ShardList implements Codec<List<ShardRef>> {
        @Override
        public void write(List<ShardRef> shards, Encoder out) {
            ShardRef.writeAll(shards, out);
        }

        @Override
        public List<ShardRef> read(Decoder in) {
            return ShardRef.readAll(in);
        }
    }
}
