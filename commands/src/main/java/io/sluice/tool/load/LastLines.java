package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.tool.load.BulkSender.Action;
import io.sluice.tool.load.BulkSender.Result;
import io.sluice.tool.load.DocumentReader.Place;
import io.sluice.tool.load.Existing.Stored;
import io.sluice.tool.load.ReroutedIds.Move;
import io.sluice.tool.load.SeenIds.Seen;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads one lane's batches so that the last line for an id wins, unless its --version-field is lower. A plain bulk would not see to
 * that: under another routing key both lines would stay, and of two with one version the first would. One thread uses it at a time.
 */
final class LastLines implements Closeable {
    private final BulkSender sender;
    private final Destination destination;
    private final Existing atTheStart;
    private final LoadCounts tally;
    private @Nullable SeenIds seen;

    /** What has become of the id of one line so far. */
    private static final class Past {
        /** The last earlier line that counted, with the key under which it, or what it yielded to, is stored. */
        @Nullable
        Seen line;

        /** Whether the index holds that line, so that a tie is one between lines of the input. */
        boolean holdsLine;

        final List<Stored> documents = new ArrayList<>();

        /** What a skipped line is taken to have met, if its shard has no document. */
        @Nullable
        Stored marker;
    }

    /** The pasts of a batch's lines in one index. */
    private record Survey(Existing existing, Map<Item, Past> pasts) {}

    LastLines(BulkSender sender, Destination destination) {
        this.sender = sender;
        this.destination = destination;
        this.atTheStart = destination.known();
        this.tally = sender.tally();
    }

    /** No two of the items have one id. Returns those that were loaded. */
    List<Item> load(List<Item> batch) throws IOException, InterruptedException {
        long firstLine = batch.getFirst().line();
        Survey survey = batch.stream().allMatch(item -> item.idKind() == Item.IdKind.MADE_UP)
                ? survey(batch, destination.known())
                : destination.followForReading(firstLine, existing -> survey(batch, existing));
        Map<Item, Past> pasts = survey.pasts();
        List<Action> actions = new ArrayList<>();
        for (Map.Entry<Item, Past> entry : pasts.entrySet()) {
            Action action = decide(entry.getKey(), entry.getValue());
            if (action != null) actions.add(action);
        }
        Map<Long, Result> results = sender.send(actions);
        results.putAll(sender.send(overHigherVersions(refused(pasts.keySet(), results))));
        results.putAll(sender.send(overLowestMarkers(refused(pasts.keySet(), results))));
        List<Item> loaded = new ArrayList<>();
        List<Move> moves = new ArrayList<>();
        for (Map.Entry<Item, Past> entry : pasts.entrySet()) {
            Item item = entry.getKey();
            Result result = results.get(item.line());
            if (result == null || !count(item, result)) continue;
            if (result.refusal() == null) loaded.add(item);
            remember(item, item.routing(), result.refusal() == null);
            for (Stored earlier : entry.getValue().documents) {
                if (!Objects.equals(earlier.routing(), item.routing()))
                    moves.add(new Move(item, earlier, result.index()));
            }
        }
        String surveyed = survey.existing().index();
        if (moves.isEmpty()
                && results.values().stream().allMatch(result -> result.index().equals(surveyed))) return loaded;
        Set<Item> written = Set.copyOf(loaded);
        ReroutedIds mover = new ReroutedIds(sender);
        List<Move> undone = new ArrayList<>();
        var _ = destination.follow(
                survey.existing(),
                firstLine,
                existing -> undone.addAll(mover.settle(
                        existing.equals(survey.existing()) ? moves : mover.findAgain(existing, written, moves),
                        written)));
        for (Move move : undone) {
            if (loaded.remove(move.item())) countAsSkipped(move);
            else if (!written.contains(move.item()))
                remember(move.item(), move.earlier().routing(), false);
        }
        return loaded;
    }

    private static Stream<Item> refused(Set<Item> items, Map<Long, Result> results) {
        return items.stream().filter(item -> {
            Result result = results.get(item.line());
            return result != null && result.isConflict();
        });
    }

    /** An exported version starts again after a delete, so a higher one does not stop a line that is to replace anything. */
    private static List<Action> overHigherVersions(Stream<Item> refused) {
        return refused.filter(Item::hasLeastVersion).map(Actions::replace).toList();
    }

    /** A line of the lowest version ties with a document, which stays, or with a marker that a load or a rebuild left, which is nobody's delete. */
    private List<Action> overLowestMarkers(Stream<Item> refused) throws IOException, InterruptedException {
        List<Item> lowest = refused.filter(item ->
                        !item.yields() && !item.replacesLoaded() && Objects.equals(item.version(), Item.LOWEST_VERSION))
                .toList();
        if (lowest.isEmpty()) return List.of();
        List<Optional<JsonNode>> found = destination.followForReading(
                lowest.getFirst().line(),
                existing -> new DocumentReader(sender)
                        .at(
                                lowest.stream()
                                        .map(item -> new Place(item, existing.index(), item.routing()))
                                        .toList(),
                                false));
        return IntStream.range(0, lowest.size())
                .filter(i -> found.get(i).isEmpty())
                .mapToObj(i -> Actions.index(lowest.get(i), true))
                .toList();
    }

    /** Null for a line that is not to be sent, which is counted here. */
    private @Nullable Action decide(Item item, Past past) throws IOException {
        Seen before = past.line;
        if (before != null && before.origin() != item.origin()) {
            rejectAsAnother(item);
            return null;
        }
        if (before == null || item.rank() >= before.version()) {
            if (before != null && past.holdsLine) return Actions.index(item, item.rank() == before.version());
            Stored newer = asNewAs(item, past);
            if (newer == null) return Actions.indexFirst(item);
            remember(item, newer.routing(), false);
        }
        tally.skipped.increment();
        return null;
    }

    private Survey survey(List<Item> items, Existing existing) throws IOException, InterruptedException {
        Map<Item, Past> pasts = new LinkedHashMap<>();
        Map<Place, Seen> skipped = new HashMap<>();
        for (Item read : items.stream().map(existing::placed).toList()) {
            Seen line = read.idKind() == Item.IdKind.TRACKED ? seen().get(read.id()) : null;
            // Nobody asked for such a line to be ranked by its version, which starts again after a delete.
            Item item = line != null && read.yields() ? read.withVersionAtLeast(line.version()) : read;
            Past past = new Past();
            pasts.put(item, past);
            if (line == null) continue;
            past.line = line;
            past.holdsLine = line.skippedSource() == Seen.LOADED;
            if (past.holdsLine) past.documents.add(new Stored(line.routing(), line.version()));
            else skipped.put(new Place(item, existing.index(), line.routing()), line);
        }
        List<Place> places = List.copyOf(skipped.keySet());
        List<Optional<JsonNode>> found = new DocumentReader(sender).at(places, true);
        for (int i = 0; i < places.size(); i++) {
            Place place = places.get(i);
            explainSkip(
                    Objects.requireNonNull(pasts.get(place.item())),
                    Objects.requireNonNull(skipped.get(place)),
                    found.get(i).orElse(null));
        }
        if (!existing.equals(atTheStart)) forgetLinesMissingFrom(existing, pasts);
        addWhatTheIndexHad(existing, pasts);
        return new Survey(existing, pasts);
    }

    /** A rebuild's target has the earlier lines, but an alias can be moved to any index. */
    private void forgetLinesMissingFrom(Existing existing, Map<Item, Past> pasts)
            throws IOException, InterruptedException {
        List<Place> places = new ArrayList<>();
        pasts.forEach((item, past) -> {
            if (past.line != null && past.holdsLine) places.add(new Place(item, existing.index(), past.line.routing()));
        });
        Set<Item> held = new DocumentReader(sender).heldAt(places);
        for (Place place : places) {
            if (held.contains(place.item())) continue;
            Past past = Objects.requireNonNull(pasts.get(place.item()));
            past.holdsLine = false;
            past.documents.clear();
        }
    }

    /** A line is skipped if an earlier try or run has loaded it, and also if somebody else has written or deleted its id. */
    private static void explainSkip(Past past, Seen line, @Nullable JsonNode document) {
        if (document == null) {
            past.marker = new Stored(line.routing(), Math.max(line.version(), Item.LOWEST_VERSION + 1));
            return;
        }
        long version = document.path("_version").asLong();
        past.documents.add(new Stored(document.path("_routing").textValue(), version));
        past.holdsLine = version == line.version()
                && DocumentReader.hasKey(document, line.routing())
                && hash(document.path("_source")) == line.skippedSource();
    }

    private void addWhatTheIndexHad(Existing existing, Map<Item, Past> pasts) throws IOException, InterruptedException {
        List<Item> unknown = pasts.entrySet().stream()
                .filter(entry -> !entry.getValue().holdsLine)
                .map(Map.Entry::getKey)
                .toList();
        Map<String, List<Stored>> stored = existing.find(unknown, sender);
        pasts.forEach((item, past) -> {
            for (Stored document : stored.getOrDefault(item.id(), List.of())) {
                if (past.documents.stream().noneMatch(known -> Objects.equals(known.routing(), document.routing())))
                    past.documents.add(document);
            }
        });
    }

    private void countAsSkipped(Move overtaken) throws IOException {
        tally.loaded.decrement();
        tally.skipped.increment();
        remember(overtaken.item(), overtaken.earlier().routing(), false);
    }

    private void remember(Item item, @Nullable String routing, boolean loaded) throws IOException {
        if (item.idKind() != Item.IdKind.TRACKED) return;
        long skippedSource = loaded ? Seen.LOADED : hash(Json.AROUND_DOCUMENTS.readTree(item.source()));
        seen().put(item.id(), new Seen(routing, item.rank(), item.origin(), skippedSource));
    }

    /** It is never {@link Seen#LOADED}. */
    private static long hash(JsonNode source) {
        return UUID.nameUUIDFromBytes(source.toString().getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits()
                | 1;
    }

    private void rejectAsAnother(Item item) {
        tally.reject(
                item.line(),
                "the id [" + item.id()
                        + "] is also that of an earlier hit from another index or routing key, which this one"
                        + " would replace. Load them into two indices, or change one's id");
    }

    /**
     * A document or marker under another key that is as new as the line. If a document has the line's own key, a run stopped before it could
     * delete the others, so a tie with those does not count. An exported hit that yields spares them, since an export can have an id under two keys.
     */
    private static @Nullable Stored asNewAs(Item item, Past past) {
        if (item.version() == null) return null;
        long rank = item.rankAmongOthers();
        boolean winsTies = item.replacesLoaded()
                || ((rank > Item.LOWEST_VERSION || item.origin() == Item.NO_ORIGIN)
                        && past.documents.stream()
                                .anyMatch(document -> Objects.equals(document.routing(), item.routing())));
        return Stream.concat(Stream.ofNullable(past.marker), past.documents.stream())
                .filter(document -> !Objects.equals(document.routing(), item.routing()))
                .filter(document -> document.version() > rank || (document.version() == rank && !winsTies))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the index now has this line or something later. */
    private boolean count(Item item, Result result) {
        if (result.refusal() == null) {
            tally.loaded.increment();
        } else if (result.isConflict() && item.version() != null) {
            tally.skipped.increment();
        } else {
            tally.reject(item.line(), result.refusal());
            return false;
        }
        return true;
    }

    private SeenIds seen() throws IOException {
        if (seen == null) seen = new SeenIds();
        return seen;
    }

    @Override
    public void close() throws IOException {
        if (seen != null) seen.close();
    }
}
