package io.sluice.query.script;

import io.sluice.json.RawJson;
import io.sluice.mapping.SegmentSources;
import io.sluice.script.JsonValues;
import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Run;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script's parameters, and beside them the current document's source, without what the mapping hides. It is read only if the script asks for it. */
final class SourceParams extends AbstractMap<String, Object> {
    static final String NAME = "_source";

    private final Map<String, Object> params;
    private final DocFields fields;
    private final Run run;
    private final SourceFilter shown;
    private @Nullable SegmentSources sources;
    private int doc = -1;
    private @Nullable Object source;

    SourceParams(Map<String, Object> params, DocFields fields, Run run, SourceFilter shown) {
        this.params = params;
        this.fields = fields;
        this.run = run;
        this.shown = shown;
    }

    @Override
    public @Nullable Object get(@Nullable Object name) {
        if (!NAME.equals(name)) return params.get(name);
        if (doc != fields.doc()) source = JsonValues.ofSource(read(), run);
        doc = fields.doc();
        return source;
    }

    private RawJson read() {
        try {
            if (sources == null) sources = new SegmentSources(fields.segment, shown);
            return sources.of(fields.doc());
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        return NAME.equals(name) || params.containsKey(name);
    }

    @Override
    public Set<Entry<String, Object>> entrySet() {
        return params.entrySet();
    }
}
