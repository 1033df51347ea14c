package io.sluice.index.document;

import io.sluice.source.MemberChoice;
import org.apache.lucene.index.StoredFieldVisitor;

/** A visitor that takes values as arrays. In a source, a text that it does not want may come empty. */
public abstract class SourceVisitor extends StoredFieldVisitor {
    public abstract MemberChoice members();
}
