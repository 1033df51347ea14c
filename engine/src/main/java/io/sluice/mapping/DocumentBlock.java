package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.SourceVector;
import io.sluice.mapping.field.IndexOrder;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;

/**
 * The Lucene fields of one source, as it is read. Each nested object becomes a document of its own, and comes before the one that
 * holds it. They are all one list, in which a {@link MetadataFields#NESTED_PATH} ends each nested document.
 */
final class DocumentBlock {
    /** @param reachesRoot whether its fields are indexed in the root too, in one way or another */
    private record Open(MappedObject object, List<IndexableField> fields, boolean reachesRoot) {}

    private final List<IndexableField> root = new ArrayList<>(48);
    private final List<IndexableField> finished = new ArrayList<>(0);

    /** Outermost first. */
    private final List<Open> open = new ArrayList<>(0);

    private int children;

    /** Where a field's values go. That is further out than the open object only for {@code copy_to}. */
    List<IndexableField> fieldsFor(MappedField field) {
        for (int i = open.size() - 1; i >= 0; i--) {
            if (field.name().startsWith(open.get(i).object().prefix()))
                return open.get(i).fields();
        }
        return root;
    }

    void begin(MappedObject object, MappedObject.Nesting nesting, int maxChildren) {
        if (++children > maxChildren)
            throw SluiceException.mapping(
                    "The number of nested documents has exceeded the allowed limit of [" + maxChildren
                            + "]. This limit can be set by changing the [index.mapping.nested_objects.limit] index level setting.");
        open.add(new Open(object, new ArrayList<>(), nesting.inRoot() || reachesRootThroughParent(nesting)));
    }

    /** Returns how many fields that added to the block. */
    int end(MappedObject.Nesting nesting) {
        Open child = open.removeLast();
        boolean toRoot = nesting.inRoot() && !reachesRootThroughParent(nesting);
        finished.addAll(child.fields());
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
        order.addKeyTo(root);
        if (finished.isEmpty()) return root;
        finished.addAll(root);
        return finished;
    }
}
