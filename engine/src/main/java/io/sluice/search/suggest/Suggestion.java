package io.sluice.search.suggest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.search.syntax.InnerTotals;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is proposed for one stretch of a text.
 *
 * @param cutoff what an option's score must exceed, whichever shard it is from
 */
record Suggestion(String text, int offset, int length, double cutoff, List<Proposal> options) {
    /**
     * @param docFreq 0 if it is not shown
     * @param collated whether its query found a document, if that is shown
     * @param hit the JSON of a completion's document
     */
    record Proposal(
            String text,
            float score,
            long docFreq,
            @Nullable String highlighted,
            @Nullable Boolean collated,
            @Nullable String hit) {
        /** With the same text from another shard. */
        Proposal plus(Proposal other) {
            return new Proposal(
                    text,
                    Math.max(score, other.score),
                    docFreq + other.docFreq,
                    highlighted,
                    Objects.equals(collated, true) ? collated : other.collated,
                    score >= other.score ? hit : other.hit);
        }

        static Proposal readFrom(Decoder in) {
            return new Proposal(
                    in.string(),
                    Float.intBitsToFloat(in.fixedInt()),
                    in.number(),
                    in.optionalString(),
                    in.optional(Decoder::flag),
                    in.optionalString());
        }

        void writeTo(Encoder out) {
            out.string(text)
                    .fixedInt(Float.floatToIntBits(score))
                    .number(docFreq)
                    .optionalString(highlighted)
                    .optional(collated, (flag, to) -> to.flag(flag))
                    .optionalString(hit);
        }

        void render(boolean totalAsInt, JsonGenerator json) throws IOException {
            if (hit != null) {
                Map<String, RawJson> members =
                        new LinkedHashMap<>(Map.of("text", RawJson.of(Json.MAPPER.writeValueAsBytes(text))));
                members.putAll(RawJson.ofValid(InnerTotals.shown(hit.getBytes(StandardCharsets.UTF_8), totalAsInt))
                        .members());
                json.writeRawValue(RawJson.object(members).toString());
                return;
            }
            json.writeStartObject();
            json.writeStringField("text", text);
            if (highlighted != null) json.writeStringField("highlighted", highlighted);
            json.writeNumberField("score", score);
            if (docFreq > 0) json.writeNumberField("freq", docFreq);
            if (collated != null) json.writeBooleanField("collate_match", collated);
            json.writeEndObject();
        }
    }

    static Suggestion readFrom(Decoder in) {
        return new Suggestion(in.string(), in.count(), in.count(), Scalars.readDouble(in), in.list(Proposal::readFrom));
    }

    void writeTo(Encoder out) {
        Scalars.writeDouble(cutoff, out.string(text).number(offset).number(length));
        out.list(options, Proposal::writeTo);
    }

    /** As objects, and again when it is encoded. */
    long memoryBytes() {
        long bytes = 128 + 6L * text.length();
        for (Proposal option : options)
            bytes += 160
                    + 6L
                            * (option.text().length()
                                    + Objects.requireNonNullElse(option.hit(), "")
                                            .length()
                                    + Objects.requireNonNullElse(option.highlighted(), "")
                                            .length());
        return bytes;
    }

    /** Those of several shards, or of several nodes, as one. No option is dropped, since a later part may add to its count. */
    static List<Suggestion> merge(List<List<Suggestion>> parts, Suggester suggester) {
        List<Suggestion> merged = new ArrayList<>();
        int stretches = parts.stream().mapToInt(List::size).max().orElse(0);
        for (int i = 0; i < stretches; i++) {
            Map<Object, Proposal> options = new LinkedHashMap<>();
            double cutoff = Double.NEGATIVE_INFINITY;
            for (List<Suggestion> part : parts) {
                if (part.size() != stretches
                        || !part.get(i).text.equals(parts.getFirst().get(i).text))
                    throw SluiceException.illegalArgument(
                            "the indices analyze the text of a suggester differently. Give it an [analyzer]");
                cutoff = Math.max(cutoff, part.get(i).cutoff);
                for (Proposal option : part.get(i).options)
                    options.merge(suggester.identityOf(option), option, Proposal::plus);
            }
            Suggestion first = parts.getFirst().get(i);
            merged.add(new Suggestion(first.text, first.offset, first.length, cutoff, List.copyOf(options.values())));
        }
        return merged;
    }

    void render(Comparator<Proposal> order, int size, boolean totalAsInt, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("text", text);
        json.writeNumberField("offset", offset);
        json.writeNumberField("length", length);
        json.writeArrayFieldStart("options");
        for (Proposal option : options.stream()
                .filter(each -> each.score() > cutoff)
                .sorted(order)
                .limit(size)
                .toList()) option.render(totalAsInt, json);
        json.writeEndArray();
        json.writeEndObject();
    }
}
