package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * An IPv4 or IPv6 address. Queries use points, which it has even with {@code index: false}. Its doc values are its shortest text, so it aggregates as a keyword does,
 * but they are not in the addresses' order and nothing may sort by them.
 */
public final class MappedAddress extends MappedField {
    private final boolean hasDocValues;
    private final boolean ignoresMalformed;

    MappedAddress(FieldSpec spec) {
        super(spec);
        hasDocValues = spec.options().flag("doc_values", true);
        ignoresMalformed = spec.options().flag("ignore_malformed", spec.rules().ignoreMalformed());
    }

    /** The one way in which doc values spell that address. Text that is not an address is a 400. */
    public String canonical(String text) {
        return Values.read(this, () -> NetUtil.toAddressString(parse(text)));
    }

    /** In the addresses' order, however they are spelled. Other texts come last, in their own. */
    public static int compare(String one, String other) {
        InetAddress first = NetUtil.createInetAddressFromIpAddressString(one);
        InetAddress second = NetUtil.createInetAddressFromIpAddressString(other);
        if (first != null && second != null)
            return Arrays.compareUnsigned(InetAddressPoint.encode(first), InetAddressPoint.encode(second));
        return first == null && second == null ? one.compareTo(other) : first == null ? 1 : -1;
    }

    @Override
    public DocValues docValues() {
        return hasDocValues ? DocValues.KEYWORD : DocValues.NONE;
    }

    @Override
    public boolean mayHoldUnindexedValues() {
        return false;
    }

    @Override
    public boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    @Override
    public @Nullable String indexedText(JsonNode value) {
        String text = super.indexedText(value);
        // A source may be older than the field, and hold anything.
        return text == null || NetUtil.createInetAddressFromIpAddressString(text) == null ? null : canonical(text);
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        InetAddress address = parse(text);
        out.add(new InetAddressPoint(name(), address));
        if (hasDocValues) out.add(new SortedSetDocValuesField(name(), new BytesRef(NetUtil.toAddressString(address))));
    }

    /** The value may be a network, such as {@code 10.0.0.0/8}. */
    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        int slash = value.indexOf('/');
        if (slash < 0) return InetAddressPoint.newExactQuery(name(), parse(value));
        return InetAddressPoint.newPrefixQuery(
                name(), parse(value.substring(0, slash)), Integer.parseInt(value.substring(slash + 1)));
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return InetAddressPoint.newSetQuery(
                name(), values.stream().map(MappedAddress::parse).toArray(InetAddress[]::new));
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        InetAddress least = bounds.from() == null ? InetAddressPoint.MIN_VALUE : parse(bounds.from());
        InetAddress most = bounds.to() == null ? InetAddressPoint.MAX_VALUE : parse(bounds.to());
        if (bounds.from() != null && !bounds.includeFrom()) {
            if (least.equals(InetAddressPoint.MAX_VALUE)) return MatchNoDocsQuery.INSTANCE;
            least = InetAddressPoint.nextUp(least);
        }
        if (bounds.to() != null && !bounds.includeTo()) {
            if (most.equals(InetAddressPoint.MIN_VALUE)) return MatchNoDocsQuery.INSTANCE;
            most = InetAddressPoint.nextDown(most);
        }
        return InetAddressPoint.newRangeQuery(name(), least, most);
    }

    private static InetAddress parse(String text) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(text);
        if (address == null) throw new IllegalArgumentException("'" + text + "' is not an IP string literal");
        // Lucene's encoding drops a scope, and turns an IPv4 address written as IPv6 into the plain one.
        return InetAddressPoint.decode(InetAddressPoint.encode(address));
    }
}
