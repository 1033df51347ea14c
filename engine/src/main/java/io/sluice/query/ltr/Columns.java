package io.sluice.query.ltr;

import java.util.Collection;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Finds the feature that a model's column stands for. A trainer that was given no names makes some up from the columns' numbers, and those
 * may be names of other features. So a whole model goes either by name or by position.
 */
record Columns(FeatureSet features) {
    int at(int column) {
        if (column >= 0 && column < features.size()) return column;
        throw ModelJson.malformed(
                "it reads column " + column + ", and the feature set has " + features.size() + " features");
    }

    /** For LightGBM's list of names, in which it has made each space an underscore. */
    IntUnaryOperator ofLightGbm(List<String> names) {
        boolean madeUp = IntStream.range(0, names.size())
                .allMatch(column -> names.get(column).equals("Column_" + column));
        if (madeUp && !names.stream().allMatch(features::has)) return this::at;
        return column -> {
            if (column < 0 || column >= names.size()) throw ModelJson.malformed("column " + column + " has no name");
            return withUnderscores(names.get(column));
        };
    }

    private int withUnderscores(String name) {
        if (features.has(name)) return features.placeOf(name);
        int[] alike = IntStream.range(0, features.size())
                .filter(place -> features.nameAt(place).replace(' ', '_').equals(name))
                .toArray();
        return alike.length == 1 ? alike[0] : features.placeOf(name);
    }

    /** For an XGBoost dump, which shows only the names that its splits use. */
    ToIntFunction<String> ofDump(Collection<String> used) {
        if (!used.stream().allMatch(name -> name.matches("f\\d{1,9}") && numberIn(name) < features.size()))
            return features::placeOf;
        if (!used.stream().allMatch(features::has)) return Columns::numberIn;
        for (String name : used) {
            if (features.placeOf(name) != numberIn(name))
                throw ModelJson.malformed(
                        "its [" + name + "] may be the feature of that name, or column " + numberIn(name)
                                + " of a trainer that had no names. Send what save_model writes, or name the features otherwise");
        }
        return features::placeOf;
    }

    private static int numberIn(String madeUp) {
        return Integer.parseInt(madeUp.substring(1));
    }
}
