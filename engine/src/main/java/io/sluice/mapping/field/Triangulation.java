package io.sluice.mapping.field;

import io.sluice.error.SluiceException;
import java.util.List;
import org.apache.lucene.geo.Point;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Tessellator;
import org.jspecify.annotations.Nullable;

/** Cuts a polygon into triangles, in a way that can be stopped. */
public final class Triangulation implements Tessellator.Monitor {
    /** Watching costs a copy of the remaining points at each step, and so few take seconds at worst, however they lie. */
    private static final int MOST_UNWATCHED = 400;

    /** Once no corner can be cut off, Lucene tries each diagonal against each edge without a pause. So many take some seconds. */
    private static final int MOST_FOR_DIAGONALS = 2_000;

    private final Runnable checkIn;

    private Triangulation(Runnable checkIn) {
        this.checkIn = checkIn;
    }

    /** The check may throw. It is null for a polygon that was accepted once, and must now be cut up however long that takes */
    public static List<Tessellator.Triangle> of(Polygon polygon, @Nullable Runnable checkIn) {
        if (checkIn != null) checkIn.run();
        boolean isLarge = GeoShape.pointsIn(polygon) > MOST_UNWATCHED;
        return Tessellator.tessellate(polygon, true, isLarge && checkIn != null ? new Triangulation(checkIn) : null);
    }

    @Override
    public void currentState(String status, @Nullable List<Point> left, List<Tessellator.Triangle> done) {
        checkIn.run();
        if (left != null && left.size() > MOST_FOR_DIAGONALS && status.startsWith("SPLIT"))
            throw SluiceException.mapping("the polygon touches itself or its holes too often to be cut into triangles."
                    + " Split it into polygons of at most " + MOST_FOR_DIAGONALS + " points");
    }

    @Override
    public void startSplit(String status, List<Point> one, List<Point> other) {}

    @Override
    public void endSplit(String status) {}
}
