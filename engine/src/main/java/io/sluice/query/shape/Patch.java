package io.sluice.query.shape;

import static io.sluice.query.shape.Grid.TOLERANCE;

import io.sluice.query.limit.RequestWork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A convex area, a line or a point, in the plane of longitudes and latitudes. */
final class Patch {

    /** What one of three corners takes on the heap. */
    static final int BYTES = 128;

    private static final int PIECES_BETWEEN_CHECKS = 1_024;

    /** Each longitude is followed by its latitude. */
    private final double[] corners;

    private final double west;
    private final double east;
    private final double south;
    private final double north;

    Patch(double... corners) {
        this.corners = corners;
        this.west = lowest(1, 0);
        this.east = -lowest(-1, 0);
        this.south = lowest(0, 1);
        this.north = -lowest(0, -1);
    }

    /** Whether the others together leave none of it out, but for the tolerance. */
    boolean isCoveredBy(List<Patch> covers) {
        List<Patch> left = List.of(this);
        int work = 0;
        for (Patch cover : covers) {
            if (!mayMeet(cover)) continue;
            List<Patch> outside = new ArrayList<>();
            for (Patch piece : left) {
                if (++work % PIECES_BETWEEN_CHECKS == 0) RequestWork.checkIn();
                List<Patch> cutOff = piece.mayMeet(cover) ? piece.without(cover) : null;
                if (cutOff == null) outside.add(piece);
                else outside.addAll(cutOff);
            }
            if (outside.isEmpty()) return true;
            left = outside;
        }
        return false;
    }

    private boolean mayMeet(Patch other) {
        return west <= other.east + TOLERANCE
                && other.west <= east + TOLERANCE
                && south <= other.north + TOLERANCE
                && other.south <= north + TOLERANCE;
    }

    /**
     * The pieces that are outside the cover, or null if the two do not meet. The cover's box and its sides bound it. The box keeps the
     * tolerance from drawing a sharp corner out into a long spike.
     */
    private @Nullable List<Patch> without(Patch cover) {
        List<Patch> pieces = new ArrayList<>();
        Patch rest = this;
        for (double[] direction : cover.directions()) {
            for (int sign = -1; sign <= 1; sign += 2) {
                double x = sign * direction[0];
                double y = sign * direction[1];
                double limit = TOLERANCE - cover.lowest(-x, -y);
                if (rest.lowest(x, y) > limit) return null;
                if (-rest.lowest(-x, -y) <= limit) continue;
                pieces.add(rest.upTo(-x, -y, -limit));
                rest = rest.upTo(x, y, limit);
            }
        }
        return pieces;
    }

    /** The two axes, and the normal of each side, all of length 1. */
    private List<double[]> directions() {
        List<double[]> all = new ArrayList<>(List.of(new double[] {1, 0}, new double[] {0, 1}));
        for (int i = 0; i < corners.length; i += 2) {
            int next = (i + 2) % corners.length;
            double x = corners[next + 1] - corners[i + 1];
            double y = corners[i] - corners[next];
            double length = Math.hypot(x, y);
            if (length > 0) all.add(new double[] {x / length, y / length});
        }
        return all;
    }

    /** The least that any corner reaches in that direction. */
    private double lowest(double x, double y) {
        double lowest = Double.POSITIVE_INFINITY;
        for (int i = 0; i < corners.length; i += 2) lowest = Math.min(lowest, x * corners[i] + y * corners[i + 1]);
        return lowest;
    }

    /** The part that reaches no further than the limit in that direction, by Sutherland and Hodgman's clipping. It must not be empty. */
    private Patch upTo(double x, double y, double limit) {
        double[] kept = new double[2 * corners.length];
        int size = 0;
        for (int i = 0; i < corners.length; i += 2) {
            int next = (i + 2) % corners.length;
            double here = x * corners[i] + y * corners[i + 1] - limit;
            double there = x * corners[next] + y * corners[next + 1] - limit;
            if (here <= 0) {
                kept[size++] = corners[i];
                kept[size++] = corners[i + 1];
            }
            if (here * there >= 0) continue;
            double share = here / (here - there);
            kept[size++] = corners[i] + share * (corners[next] - corners[i]);
            kept[size++] = corners[i + 1] + share * (corners[next + 1] - corners[i + 1]);
        }
        return new Patch(Arrays.copyOf(kept, size));
    }
}
