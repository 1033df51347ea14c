package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.IndexMetadata;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter.Item;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Compares the version that a rebuild's target has for each id under each routing key with that of its source, which is the twin that was
 * never rebuilt. Those versions decide how any later write is answered.
 */
final class TwinVersions {
    /** Its conflict names the version that it met. */
    private static final WriteCondition STALEST = new WriteCondition(WriteCondition.Kind.EXTERNAL, 0, 0);

    private final IndexMetadata source;
    private final IndexMetadata target;

    /** The version of the last acknowledged delete, or 0. */
    private final Map<Address, Long> deleted = new LinkedHashMap<>();

    private record Address(String id, String key) {}

    TwinVersions(IndexMetadata source, IndexMetadata target) {
        this.source = source;
        this.target = target;
    }

    synchronized void onSent(List<Item> items) {
        items.forEach(item -> deleted.putIfAbsent(addressOf(item), 0L));
    }

    synchronized void onAnswered(List<Item> items, List<Outcome> outcomes) {
        for (int i = 0; i < items.size(); i++) {
            if (items.get(i).operation().action() instanceof Operation.Delete
                    && outcomes.get(i) instanceof Outcome.Written done)
                deleted.merge(addressOf(items.get(i)), done.revision().version(), Math::max);
        }
    }

    private static Address addressOf(Item item) {
        return new Address(item.operation().id(), item.operation().routing());
    }

    void judge(Function<List<Item>, List<Outcome>> cluster) {
        List<Address> all = List.copyOf(deleted.keySet());
        List<Outcome> inSource = cluster.apply(each(all, source, WriteCondition.NONE, new Operation.Get(false)));
        List<Outcome> inTarget = cluster.apply(each(all, target, WriteCondition.NONE, new Operation.Get(false)));
        List<Outcome> ofSource = cluster.apply(each(all, source, STALEST, new Operation.Delete()));
        List<Outcome> ofTarget = cluster.apply(each(all, target, STALEST, new Operation.Delete()));
        for (int i = 0; i < all.size(); i++) {
            Address address = all.get(i);
            long expected = versionIn(ofSource.get(i));
            var version = assertThat(versionIn(ofTarget.get(i)))
                    .as("the version of %s, from %d shards to %d", address, source.shards(), target.shards());
            if (inSource.get(i) instanceof Outcome.Found found) {
                Address home = new Address(address.id(), found.document().routing());
                boolean leftOut = !(inTarget.get(all.indexOf(home)) instanceof Outcome.Found copy
                        && home.key().equals(copy.document().routing()));
                if (leftOut) continue;
                if (home.equals(address)) version.isEqualTo(expected);
                else version.isGreaterThanOrEqualTo(deleted.get(address));
            } else if (expected > 0 || inTarget.get(i) instanceof Outcome.Missing) {
                // Otherwise the key now leads to another shard's document, as the rebuild was asked to arrange.
                version.isEqualTo(expected);
            }
        }
    }

    private static List<Item> each(
            List<Address> addresses, IndexMetadata index, WriteCondition condition, Operation.Action action) {
        return addresses.stream()
                .map(address -> Item.of(index, new Operation(address.id(), address.key(), condition, action)))
                .toList();
    }

    private static long versionIn(Outcome outcome) {
        if (outcome instanceof Outcome.Conflict conflict)
            return conflict.current().version();
        assertThat(outcome).isInstanceOf(Outcome.Written.class);
        return 0;
    }
}
