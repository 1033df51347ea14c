package io.sluice.roll;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll.Version;
import io.sluice.format.Roll.Vote;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** One of the roll's keys, as it was at some time after {@code sentAt}. For fibers only. */
record RollKey(String key, Vote vote, Condition unchanged, Moment sentAt) {
    static RollKey fetch(Fibers fibers, Requests requests, String key) {
        Moment firstSentAt = Moment.now(fibers);
        Requests.Dated<Blob> read = requests.getDated(key);
        return read == null
                ? new RollKey(key, Vote.BLANK, Condition.ABSENT, firstSentAt)
                : whole(fibers, requests, key, read.value(), read.sentAt());
    }

    /** The highest promise and the newest version among them. */
    static Vote furthest(List<Vote> votes) {
        return new Vote(
                votes.stream().mapToLong(Vote::promised).max().orElseThrow(),
                0,
                votes.stream()
                        .map(Vote::accepted)
                        .max(Comparator.comparingLong(Version::ballot))
                        .orElseThrow());
    }

    /** Applies a rule to the key in one atomic step. A rule that leaves a vote alone must leave all later ones alone too. */
    RollKey update(Fibers fibers, Requests requests, UnaryOperator<Vote> rule) {
        Vote next = rule.apply(vote);
        return next.equals(vote)
                ? this
                : write(fibers, requests, key, next, unchanged, sentAt).update(fibers, requests, rule);
    }

    /** Returns what the key then holds, which may be another node's vote. */
    private static RollKey write(
            Fibers fibers, Requests requests, String key, Vote vote, Condition condition, Moment sentAt) {
        return switch (requests.write(key, vote.encode(), condition)) {
            case Requests.Outcome.Won won -> new RollKey(key, vote, new Condition.Matches(won.etag()), sentAt);
            case Requests.Outcome.Lost lost -> whole(fibers, requests, key, lost.stored(), sentAt);
        };
    }

    /** A damaged key may have made a majority with either of the others, so it has no say until it is rebuilt from both. */
    private static RollKey whole(Fibers fibers, Requests requests, String key, Blob blob, Moment sentAt) {
        Condition unchanged = new Condition.Matches(blob.etag());
        Optional<Vote> own = decode(blob);
        if (own.isPresent()) return new RollKey(key, own.get(), unchanged, sentAt);
        List<String> others =
                Keys.ROLL.stream().filter(other -> !other.equals(key)).toList();
        List<Vote> votes = fibers.map(
                others,
                others.size(),
                other -> Optional.ofNullable(requests.get(other))
                        .flatMap(RollKey::decode)
                        .orElse(Vote.BLANK));
        return write(fibers, requests, key, furthest(votes), unchanged, sentAt);
    }

    private static Optional<Vote> decode(Blob blob) {
        try {
            return Optional.of(Vote.decode(blob.bytes()));
        } catch (CorruptDataException _) {
            return Optional.empty();
        }
    }
}
