package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.SynonymPaths.Token;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.jspecify.annotations.Nullable;

/** Gives each token of a graph to a filter by itself, and puts what the filter makes of it in that token's place. */
final class TokenByTokenFilter extends WholeGraphFilter {
    private final TokenStream filtered;
    private @Nullable State next;

    TokenByTokenFilter(TokenStream source, UnaryOperator<TokenStream> filter) {
        super(source, source);
        filtered = filter.apply(new TokenStream(source) {
            @Override
            public boolean incrementToken() {
                if (next == null) return false;
                restoreState(next);
                increment.setPositionIncrement(1);
                length.setPositionLength(1);
                next = null;
                return true;
            }
        });
    }

    /** The inner nodes of a token's parts follow the node that it leaves. */
    @Override
    List<Token> rewrite(List<Token> tokens) throws IOException {
        List<List<Token>> parts = new ArrayList<>();
        // By old node, first the count of the inner nodes just before it, and then its new number.
        int[] numbers = new int[endOf(tokens) + 1];
        for (Token token : tokens) {
            parts.add(partsOf(token));
            numbers[token.from() + 1] += endOf(parts.getLast()) - 1;
        }
        for (int node = 1; node < numbers.length; node++) numbers[node] += numbers[node - 1] + 1;
        List<Token> all = new ArrayList<>();
        int lastInner = 0;
        for (int i = 0; i < tokens.size(); i++) {
            int start = numbers[tokens.get(i).from()];
            int end = endOf(parts.get(i));
            lastInner = Math.max(lastInner, start);
            for (Token part : parts.get(i)) {
                int from = part.from() == 0 ? start : lastInner + part.from();
                int to = part.to() == end ? numbers[tokens.get(i).to()] : lastInner + part.to();
                all.add(new Token(from, to, part.word(), part.state()));
            }
            lastInner += end - 1;
        }
        all.sort(Comparator.comparingInt(Token::from));
        return all;
    }

    /** A graph from node 0 on, in which a dropped token fills each hole. */
    private List<Token> partsOf(Token token) throws IOException {
        next = token.word() == null ? null : token.state();
        filtered.reset();
        List<Token> parts = read(filtered);
        var left = new BitSet();
        for (Token part : parts) left.set(part.from());
        int end = Math.max(1, endOf(parts));
        for (int hole = left.nextClearBit(0); hole < end; hole = left.nextClearBit(hole + 1)) {
            restoreState(token.state());
            WholeGraph.markDropped(type);
            parts.add(new Token(hole, hole + 1, null, captureState()));
        }
        return parts;
    }

    private static int endOf(List<Token> tokens) {
        return tokens.stream().mapToInt(Token::to).max().orElse(0);
    }
}
