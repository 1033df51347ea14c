package io.sluice.format;

import io.sluice.id.ShardId;
import io.sluice.schema.Tag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ways in which a {@link Pin} names objects. A shard's objects are the keys that {@link Keys#parseSegmentKey} accepts. */
public sealed interface PinnedObjects {
    /** Says whether a key is among these objects. Making it or asking it may read a list. */
    Predicate<String> matcher(Lists lists);

    /** The lists of keys that are too long for the catalog, and so are objects of their own. One that cannot be read contains every key. */
    interface Lists {
        Lists UNREAD = new Lists() {
            @Override
            public Predicate<String> ofSnapshot(String uuid) {
                return _ -> true;
            }

            @Override
            public Predicate<String> borrowedBy(ShardId borrower) {
                return _ -> true;
            }
        };

        Predicate<String> ofSnapshot(String uuid);

        Predicate<String> borrowedBy(ShardId borrower);
    }

    @Tag(0)
    record Exact(@Tag(1) Set<String> keys) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            return keys::contains;
        }
    }

    @Tag(1)
    record Under(@Tag(1) String prefix) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            return key -> key.startsWith(prefix);
        }
    }

    /** The keys in which the prefix is followed by a number in {@code [from, to)}: a log slot, a pack, a term or a definition's version. */
    @Tag(2)
    record Range(
            @Tag(1) String prefix,
            @Tag(2) long from,
            @Tag(3) long to) implements PinnedObjects {
        private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

        @Override
        public Predicate<String> matcher(Lists lists) {
            return key -> {
                if (!key.startsWith(prefix)) return false;
                Matcher digits = NUMBER.matcher(key).region(prefix.length(), key.length());
                if (!digits.lookingAt()) return false;
                long number = Long.parseLong(digits.group());
                return from <= number && number < to;
            };
        }
    }

    @Tag(3)
    record AllBut(@Tag(1) Range range) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            return range.matcher(lists).negate();
        }
    }

    /** The objects of all shards of these indices. */
    @Tag(4)
    record OfIndices(@Tag(1) Set<String> uuids) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            return ofShards((shard, _) -> uuids.contains(shard.indexUuid()));
        }
    }

    /** The shards' objects and the attachments that a finished snapshot lists. */
    @Tag(5)
    record OfSnapshot(@Tag(1) String uuid) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            Map<String, Predicate<String>> read = new HashMap<>();
            return key -> (key.startsWith(Keys.ATTACHMENTS) || Keys.parseSegmentKey(key) != null)
                    && read.computeIfAbsent(uuid, lists::ofSnapshot).test(key);
        }
    }

    /** The lenders' objects that the shards of a restored index still list. All indices are given by uuid. */
    @Tag(6)
    record OnLoan(@Tag(1) String borrower, @Tag(2) List<String> lenders) implements PinnedObjects {
        @Override
        public Predicate<String> matcher(Lists lists) {
            Map<ShardId, Predicate<String>> read = new HashMap<>();
            // A restored shard has the number of the shard that it came from.
            return ofShards((lender, key) -> lenders.contains(lender.indexUuid())
                    && read.computeIfAbsent(new ShardId(borrower, lender.number()), lists::borrowedBy)
                            .test(key));
        }
    }

    private static Predicate<String> ofShards(BiPredicate<ShardId, String> test) {
        return key -> {
            Keys.SegmentKey object = Keys.parseSegmentKey(key);
            return object != null && test.test(object.shard(), key);
        };
    }
}
