package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** A weight for each feature. A missing one adds nothing. */
final class LinearModel implements RankingModel {
    private final float[] weights;

    private LinearModel(float[] weights) {
        this.weights = weights;
    }

    static LinearModel parse(JsonNode definition, FeatureSet features) {
        if (!definition.isObject()) throw ModelJson.malformed("a linear model must be an object of weights");
        float[] weights = new float[features.size()];
        definition.forEachEntry((name, _) -> weights[features.placeOf(name)] = ModelJson.asFloat(definition, name));
        return new LinearModel(weights);
    }

    static LinearModel readFrom(Decoder in) {
        float[] weights = new float[in.count()];
        for (int i = 0; i < weights.length; i++) weights[i] = Float.intBitsToFloat(in.fixedInt());
        return new LinearModel(weights);
    }

    @Override
    public void writeTo(Encoder out) {
        out.number(weights.length);
        for (float weight : weights) out.fixedInt(Float.floatToIntBits(weight));
    }

    @Override
    public float[] score(float[][] features, int size, Runnable checkCancelled) {
        float[] sums = new float[size];
        for (int feature = 0; feature < weights.length; feature++) {
            float[] values = features[feature];
            for (int i = 0; i < size; i++) sums[i] += Float.isNaN(values[i]) ? 0 : weights[feature] * values[i];
        }
        return sums;
    }

    @Override
    public long heapBytes() {
        return (long) Float.BYTES * weights.length;
    }
}
