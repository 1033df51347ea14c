package io.sluice.probe;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.Bucket;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.transport.UnreachableException;
import io.sluice.transport.Vetting;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets two processes talk only if they use the very same bucket. Whatever is stored can be copied with the bucket, so each must
 * find the other's {@link Nonce} in its own. A copy may have a nonce of the original, but the original has none of the copy.
 *
 * <p>Two that have found each other share a <i>pass</i>, a random number that is never stored. Any two that have a pass in common
 * need not ask the bucket, so requests grow with nodes and not with pairs. {@code model/same-bucket.pml} checks the rules.
 */
public final class SameBucket implements Vetting {
    /** A cluster has one more for each group of nodes that met each other before they met the rest. */
    private static final int MAX_PASSES = 32;

    /** All the nodes of a cluster may call a stranger at once. One of them asks the bucket in this time, and the rest wait for it. */
    private static final long TURN_MILLIS = 2_000;

    /** Each comes with the caller's passes. */
    private enum Question {
        SHARE_A_PASS,
        /** Also with its nonce, which it has stored. */
        FIND_NONCE,
        /** Once both have found the other's nonce. */
        TAKE_PASSES
    }

    private enum Search {
        FOUND,
        MISSING,
        UNKNOWN
    }

    private final Fibers fibers;
    private final Nonce nonce;
    private final Changes changes;
    private final Map<Long, Long> turnEndsAt = new HashMap<>();

    /** In rising order. */
    private volatile List<Long> passes = List.of();

    public SameBucket(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.nonce = new Nonce(fibers, bucket);
        this.changes = new Changes(fibers);
    }

    @Override
    public CompletableFuture<Void> vet(Function<byte[], CompletableFuture<byte[]>> ask) {
        return ask.apply(question(Question.SHARE_A_PASS).toBytes()).thenCompose(reply -> {
            Decoder in = new Decoder(reply);
            if (!in.flag()) return fibers.run(() -> askTheBucket(ask));
            take(in.list(Decoder::fixedLong));
            return CompletableFuture.completedFuture(null);
        });
    }

    @Override
    public CompletableFuture<Answer> answer(byte[] question) {
        Decoder in = new Decoder(question);
        Question kind = in.choice(Question.values());
        List<Long> theirs = in.list(Decoder::fixedLong);
        return switch (kind) {
            case SHARE_A_PASS ->
                CompletableFuture.completedFuture(
                        sharesPassWith(theirs)
                                ? admit(theirs)
                                : new Answer(reply(false).toBytes(), false));
            case FIND_NONCE -> fibers.supply(() -> search(theirs, in.fixedLong()));
            case TAKE_PASSES -> CompletableFuture.completedFuture(admit(theirs));
        };
    }

    private void askTheBucket(Function<byte[], CompletableFuture<byte[]>> ask) {
        nonce.store();
        byte[] question = question(Question.FIND_NONCE).fixedLong(nonce.value()).toBytes();
        Decoder in = new Decoder(fibers.await(ask.apply(question)));
        if (!in.flag()) {
            requireFound(in.choice(Search.values()));
            requireFound(lookFor(in.fixedLong()));
            take(in.list(Decoder::fixedLong));
            drawPassIfNone();
            in = new Decoder(
                    fibers.await(ask.apply(question(Question.TAKE_PASSES).toBytes())));
            in.flag();
        }
        take(in.list(Decoder::fixedLong));
    }

    /** It takes no pass here, since the caller may yet find that this bucket is only a copy of its own. */
    private Answer search(List<Long> theirs, long theirNonce) {
        boolean hasTurn = awaitTurn(theirs.isEmpty() ? theirNonce : theirs.getFirst(), theirs);
        if (sharesPassWith(theirs)) return admit(theirs);
        // Otherwise each of a crowd of new callers would make up a pass of its own.
        if (turnEndsAt.size() > 1) drawPassIfNone();
        Search search = Search.UNKNOWN;
        if (hasTurn) {
            CompletableFuture<Void> stored = fibers.run(nonce::store);
            search = lookFor(theirNonce);
            fibers.await(stored);
        }
        Encoder out = reply(false).number(search.ordinal()).fixedLong(nonce.value());
        return new Answer(addPasses(out).toBytes(), false);
    }

    private boolean awaitTurn(long group, List<Long> theirs) {
        Long endsAt = turnEndsAt.get(group);
        if (endsAt != null) changes.await(() -> sharesPassWith(theirs), endsAt - fibers.millis());
        turnEndsAt.values().removeIf(end -> end <= fibers.millis());
        return turnEndsAt.putIfAbsent(group, fibers.millis() + TURN_MILLIS) == null;
    }

    private Search lookFor(long theirNonce) {
        return nonce.isStored(theirNonce)
                .map(stored -> stored ? Search.FOUND : Search.MISSING)
                .orElse(Search.UNKNOWN);
    }

    private static void requireFound(Search search) {
        if (search == Search.MISSING) {
            throw new UnreachableException(
                    "the two nodes do not use the same bucket, or one of them cannot write to it", false);
        }
        // As after silence, calls wait for the next connection.
        if (search == Search.UNKNOWN)
            throw new UnreachableException("it is not yet known that the two nodes use the same bucket", true);
    }

    private void drawPassIfNone() {
        if (passes.isEmpty()) take(List.of(fibers.random().nextLong()));
    }

    private boolean sharesPassWith(List<Long> theirs) {
        return !Collections.disjoint(passes, theirs);
    }

    private Answer admit(List<Long> theirs) {
        take(theirs);
        return new Answer(addPasses(reply(true)).toBytes(), true);
    }

    private synchronized void take(List<Long> theirs) {
        if (passes.containsAll(theirs)) return;
        passes = Stream.concat(passes.stream(), theirs.stream())
                .distinct()
                .sorted()
                .limit(MAX_PASSES)
                .toList();
        fibers.start(changes::announce);
    }

    private Encoder question(Question kind) {
        return addPasses(new Encoder().number(kind.ordinal()));
    }

    /** Every answer begins with whether it admits the caller. */
    private static Encoder reply(boolean admits) {
        return new Encoder().flag(admits);
    }

    private Encoder addPasses(Encoder out) {
        return out.list(passes, (pass, _) -> out.fixedLong(pass));
    }
}
