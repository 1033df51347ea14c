package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.tool.load.BulkSender.Action;
import io.sluice.tool.load.BulkSender.Result;
import io.sluice.tool.load.DocumentReader.Place;
import io.sluice.tool.load.Existing.Stored;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Leaves one document for an id that a line has put under another routing key than it had. */
record ReroutedIds(BulkSender sender) {
    /** A line, and a document that had its id under another key. */
    record Move(Item item, Stored earlier, String index) {
        Place destination() {
            return new Place(item, index, item.routing());
        }
    }

    /** Deletes the older document of each move, and returns those whose earlier document stays in place of the line. */
    List<Move> settle(List<Move> moves, Set<Item> written) throws IOException, InterruptedException {
        List<Move> unfounded = withoutSuccessor(
                moves.stream().filter(move -> !written.contains(move.item())).toList());
        List<Move> founded = new ArrayList<>(moves);
        founded.removeAll(Set.copyOf(unfounded));
        List<Move> overtaken = deleteLeftBehind(founded);
        overtaken.removeIf(move -> !written.contains(move.item()));
        for (Move move : overtaken) withdraw(move);
        return Stream.concat(overtaken.stream(), unfounded.stream()).toList();
    }

    /** A line may have been skipped for a delete marker, or for the earlier document itself, which is then the only one. */
    private List<Move> withoutSuccessor(List<Move> skipped) throws IOException, InterruptedException {
        List<Place> places = skipped.stream().map(Move::destination).toList();
        List<Optional<JsonNode>> found = new DocumentReader(sender).at(places, false);
        List<Move> without = new ArrayList<>();
        for (int i = 0; i < skipped.size(); i++) {
            Move move = skipped.get(i);
            JsonNode document = found.get(i).orElse(null);
            if (document == null
                    || DocumentReader.hasKey(document, move.earlier().routing())) without.add(move);
        }
        return without;
    }

    /** The moves in an index that has taken the place of the one for which some were planned. It loses nothing for a line that it lacks. */
    List<Move> findAgain(Existing existing, Set<Item> written, List<Move> planned)
            throws IOException, InterruptedException {
        String index = existing.index();
        Map<Place, Move> moves = new LinkedHashMap<>();
        Map<String, List<Stored>> found = existing.find(List.copyOf(written), sender);
        for (Item item : written) {
            for (Stored document : found.getOrDefault(item.id(), List.of())) {
                // The line has not been compared with it, so any version that it has counts as new.
                Stored unranked = new Stored(document.routing(), Item.LOWEST_VERSION);
                if (!Objects.equals(document.routing(), item.routing()))
                    moves.put(new Place(item, index, document.routing()), new Move(item, unranked, index));
            }
        }
        for (Move move : planned)
            moves.put(
                    new Place(move.item(), index, move.earlier().routing()),
                    new Move(move.item(), move.earlier(), index));
        Set<Item> held = new DocumentReader(sender)
                .heldAt(moves.values().stream().map(Move::destination).toList());
        return moves.values().stream()
                .filter(move -> held.contains(move.item()))
                .toList();
    }

    /**
     * Deletes the earlier documents, and returns the moves whose earlier one has meanwhile become the newer. Where both keys lead
     * to one shard the line has replaced the old, and a delete would take the new. So it looks first.
     */
    private List<Move> deleteLeftBehind(List<Move> moves) throws IOException, InterruptedException {
        List<Move> overtaken = new ArrayList<>();
        for (List<Move> left = moves; !left.isEmpty(); ) {
            // Results come by line, so a line that has several moves takes as many bulks.
            Set<Long> lines = new HashSet<>();
            List<Move> now = new ArrayList<>();
            List<Move> later = new ArrayList<>();
            for (Move move : left) (lines.add(move.item().line()) ? now : later).add(move);
            Map<Long, Result> results = sender.send(deletes(now, overtaken));
            for (Move move : now) {
                Result result = results.get(move.item().line());
                if (result == null) continue;
                if (result.isConflict()) later.add(move);
                else if (result.refusal() == null) sender.tally().moved.increment();
                else reject(move.item().line(), result.refusal());
            }
            left = later;
        }
        return overtaken;
    }

    /** Takes a loaded line's document back, unless that has been written again. */
    private void withdraw(Move move) throws IOException, InterruptedException {
        Item item = move.item();
        sender.send(List.of(Actions.delete(item, move.index(), item.routing(), item.rank())))
                .forEach((line, result) -> {
                    if (result.refusal() != null && !result.isConflict()) reject(line, result.refusal());
                });
    }

    private List<Action> deletes(List<Move> moves, List<Move> overtaken) throws IOException, InterruptedException {
        List<Optional<JsonNode>> found = new DocumentReader(sender)
                .at(
                        moves.stream()
                                .map(move -> new Place(
                                        move.item(),
                                        move.index(),
                                        move.earlier().routing()))
                                .toList(),
                        false);
        List<Action> deletes = new ArrayList<>();
        for (int i = 0; i < moves.size(); i++) {
            Move move = moves.get(i);
            JsonNode document = found.get(i).orElse(null);
            if (document == null
                    || !DocumentReader.hasKey(document, move.earlier().routing())) continue;
            long version = document.path("_version").asLong();
            Item item = move.item();
            if (item.version() != null && version != move.earlier().version() && version >= item.rankAmongOthers())
                overtaken.add(move);
            else deletes.add(Actions.delete(item, move.index(), move.earlier().routing(), version));
        }
        return deletes;
    }

    private void reject(long line, String refusal) {
        sender.tally().reject(line, "its id is under two routing keys, and could not be deleted under one: " + refusal);
    }
}
