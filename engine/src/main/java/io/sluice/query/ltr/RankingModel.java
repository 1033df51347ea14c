package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.io.IOException;

/** Scores documents by their features, rounding as its trainer does. Immutable. */
public sealed interface RankingModel permits Forest, LinearModel {
    /** Each feature has an array of its values in so many documents. */
    float[] score(float[][] features, int size, Runnable checkCancelled);

    long heapBytes();

    void writeTo(Encoder out);

    /** The definition is JSON, or a string of it. Whatever is wrong with it is a 400. */
    static RankingModel parse(String type, JsonNode definition, FeatureSet features) {
        JsonNode json = definition.isTextual() ? tree(definition.asText()) : definition;
        return switch (type) {
            case "model/linear" -> LinearModel.parse(json, features);
            case "model/xgboost+json" -> XgboostModels.parseDump(json, features);
            case "model/xgboost+json+raw" -> XgboostModels.parseSaved(json, features);
            case "model/lightgbm+json" -> LightGbmModels.parse(json, features);
            default ->
                throw SluiceException.illegalArgument(
                        "the model type [" + type
                                + "] is not supported. Use model/xgboost+json+raw, model/xgboost+json, model/lightgbm+json or model/linear");
        };
    }

    /** A deep tree nests more than a request may. */
    private static JsonNode tree(String text) {
        try {
            return Json.AROUND_DOCUMENTS.readTree(text);
        } catch (IOException e) {
            throw SluiceException.illegalArgument("the model's [definition] is not JSON: " + Json.complaint(e));
        }
    }
}
