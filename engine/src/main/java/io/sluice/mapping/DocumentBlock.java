package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.SourceVector;
import io.sluice.mapping.field.IndexOrder;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * The Lucene fields of one source, as it is read. Each nested object becomes a document of its own, and comes before the one that
 * holds it. They are all one list, in which a {@link MetadataFields#NESTED_PATH} ends each nested document.
 */
final class DocumentBlock {
    /**
     * @param listed the names of its fields whose values made no Lucene field
     * @param reachesRoot whether its fields are indexed in the root too, in one way or another
     */
    private record Open(MappedObject object, List<IndexableField> fields, Set<String> listed, boolean reachesRoot) {}

    private final List<IndexableField> root = new ArrayList<>(48);
    private final Set<String> listedInRoot = new LinkedHashSet<>();
    private final List<IndexableField> finished = new ArrayList<>(0);

    /** Outermost first. */
    private final List<Open> open = new ArrayList<>(0);

    private int children;

    /** Where a field's values go. */
    List<IndexableField> fieldsFor(MappedField field) {
        Open holder = holderOf(field);
        return holder == null ? root : holder.fields();
    }

    /** Notes a value that made no Lucene field. That takes one field for each document, which counts towards no limit on values. */
    void list(MappedField field) {
        Open holder = holderOf(field);
        (holder == null ? listedInRoot : holder.listed()).add(field.name());
    }

    /** Null for the root. It is further out than the open object only for {@code copy_to}. */
    private @Nullable Open holderOf(MappedField field) {
        for (int i = open.size() - 1; i >= 0; i--) {
            if (field.name().startsWith(open.get(i).object().prefix())) return open.get(i);
        }
        return null;
    }

    void begin(MappedObject object, MappedObject.Nesting nesting, int maxChildren) {
        if (++children > maxChildren)
            throw SluiceException.mapping(
                    "The number of nested documents has exceeded the allowed limit of [" + maxChildren
                            + "]. This limit can be set by changing the [index.mapping.nested_objects.limit] index level setting.");
        open.add(new Open(
                object,
                new ArrayList<>(),
                new LinkedHashSet<>(),
                nesting.inRoot() || reachesRootThroughParent(nesting)));
    }

    /** Returns how many fields that added to the block. */
    int end(MappedObject.Nesting nesting) {
        Open child = open.removeLast();
        boolean toRoot = nesting.inRoot() && !reachesRootThroughParent(nesting);
        finished.addAll(child.fields());
        for (String name : child.listed()) finished.add(MappedField.listing(name));
        if (nesting.inParent()) (open.isEmpty() ? listedInRoot : open.getLast().listed()).addAll(child.listed());
        if (toRoot) listedInRoot.addAll(child.listed());
        // A document can have only one vector in a field.
        if (toRoot || nesting.inParent()) child.fields().removeIf(SourceVector.class::isInstance);
        if (nesting.inParent()) (open.isEmpty() ? root : open.getLast().fields()).addAll(child.fields());
        if (toRoot) root.addAll(child.fields());
        finished.add(new StringField(MetadataFields.NESTED_PATH, child.object().path(), Field.Store.NO));
        return 1 + child.fields().size() * ((nesting.inParent() ? 1 : 0) + (toRoot ? 1 : 0));
    }

    private boolean reachesRootThroughParent(MappedObject.Nesting nesting) {
        return nesting.inParent() && (open.isEmpty() || open.getLast().reachesRoot());
    }

    List<IndexableField> finish(IndexOrder order) {
        for (String name : listedInRoot) root.add(MappedField.listing(name));
        order.addKeyTo(root);
        if (finished.isEmpty()) return root;
        finished.addAll(root);
        return finished;
    }
}
