/**
 * OpenSearch's query language, compiled to Lucene queries. Read {@link io.sluice.query.QueryCompiler} first. An option
 * that is not understood is a 400, since an ignored option is a wrong answer.
 */
@NullMarked
package io.sluice.query;

import org.jspecify.annotations.NullMarked;
