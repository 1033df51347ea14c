package io.sluice.search.suggest;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;

/** How often one field of a shard has a word, or a shingle of several. It looks each up once. */
final class GramCounts {
    private static final int BYTES_EACH = 96;

    /** Of all terms together. It is 0 if no document has the field. */
    final long total;

    /** As in OpenSearch, the number of documents stands in for it unless the shard has one segment. */
    final long distinct;

    private final SuggestShard shard;
    private final String field;
    private final String separator;
    private final Map<String, Long> known = new HashMap<>();

    GramCounts(SuggestShard shard, String field, String separator) throws IOException {
        Terms terms = MultiTerms.getTerms(shard.reader(), field);
        this.total = terms == null ? 0 : terms.getSumTotalTermFreq();
        this.distinct = terms == null || terms.size() < 0 ? shard.reader().maxDoc() : terms.size();
        this.shard = shard;
        this.field = field;
        this.separator = separator;
    }

    double of(String... words) throws IOException {
        String gram = words.length == 1 ? words[0] : String.join(separator, words);
        Long count = known.get(gram);
        if (count == null) {
            RequestWork.claim(BYTES_EACH + 2L * gram.length());
            count = shard.totalTermFreq(new Term(field, gram));
            known.put(gram, count);
        }
        return count.doubleValue();
    }
}
