package io.sluice.thin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.bench.traffic.Write;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.mapping.SourceEdits;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TermFrequencyAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;

/**
 * The generator's listings, less what no search of the whole catalog reads: the source, the description's positions, and
 * its words that nobody searches for. Matches and scores are those of whole listings. Any thread may call it.
 */
final class ThinListings {
    private static final String DESCRIPTION = "description";
    private static final int SAMPLED_SEARCHES = 500_000;
    private static final FieldType WITHOUT_POSITIONS = new FieldType();

    static {
        WITHOUT_POSITIONS.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
    }

    final Marketplace market;
    final Schema schema;
    private final CharArraySet searched = new CharArraySet(0, false);

    ThinListings(Marketplace market) {
        this.market = market;
        ObjectNode fields = (ObjectNode) parse(Listing.MAPPED_FIELDS);
        fields.remove(List.of("edition", "price_rev", "stock_rev"));
        this.schema =
                Schema.of(Json.object(), Json.object().put("dynamic", false).set("properties", fields));
        Stream.generate(new SearchStream(market, SearchStream.Mix.CATALOG, true, 0, 0)::next)
                .limit(SAMPLED_SEARCHES)
                .map(search -> parse(search.body()).at("/query/bool/must/multi_match/query"))
                .forEach(words -> searched.addAll(Arrays.asList(words.asText().split(" "))));
    }

    static JsonNode parse(String json) {
        return Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    StoredDocument header(String id, int item, long seqNo) {
        return new StoredDocument(id, routing(item), 1, seqNo, 1, IndexedBy.UNKNOWN, new byte[] {'{', '}'});
    }

    String routing(int item) {
        return Marketplace.sellerKey(market.sellerOf(item));
    }

    /** The write is of a price or a stock count. */
    Amendment.Edit edit(Write write) {
        Listing listing = market.listing(write.item(), write.revision());
        String changes = write.kind() == Write.Kind.PRICE
                ? "{\"price\":" + listing.price() + "}"
                : "{\"stock\":" + listing.stock() + "}";
        return Objects.requireNonNull(SourceEdits.ofTopLevel(changes.getBytes(StandardCharsets.UTF_8), schema))
                .getFirst();
    }

    /** The write is of a whole listing. */
    List<IndexableField> fields(Write write) {
        String bulk = Write.bulkBody(market, List.of(write));
        ObjectNode source = (ObjectNode) parse(bulk.substring(bulk.indexOf('\n') + 1));
        JsonNode description = source.remove(DESCRIPTION);
        List<IndexableField> fields = DocumentParser.parseLenient(schema, "", Json.toBytes(source));
        if (description != null)
            fields.add(new Field(DESCRIPTION, new SearchedWords(description.asText()), WITHOUT_POSITIONS));
        return fields;
    }

    /** Ends with one stand-in that is as frequent as all the words left out, so that the text keeps its length. */
    private final class SearchedWords extends TokenStream {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final TermFrequencyAttribute frequency = addAttribute(TermFrequencyAttribute.class);
        private final char[] text;
        private int next;
        private int leftOut;

        SearchedWords(String text) {
            this.text = text.toCharArray();
        }

        @Override
        public boolean incrementToken() {
            while (next < text.length) {
                int start = next;
                while (next < text.length && text[next] != ' ') next++;
                int length = next++ - start;
                if (searched.contains(text, start, length)) {
                    term.copyBuffer(text, start, length);
                    return true;
                }
                leftOut++;
            }
            if (leftOut == 0) return false;
            term.setEmpty().append('-');
            frequency.setTermFrequency(leftOut);
            leftOut = 0;
            return true;
        }
    }
}
