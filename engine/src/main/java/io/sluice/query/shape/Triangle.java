package io.sluice.query.shape;

import org.apache.lucene.document.ShapeField;
import org.apache.lucene.document.ShapeField.DecodedTriangle;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.GeoEncodingUtils;

/** One of a document's triangles, which may be just a line or a point. It is reused for the next. */
final class Triangle {
    private final DecodedTriangle encoded = new DecodedTriangle();
    double ax;
    double ay;
    double bx;
    double by;
    double cx;
    double cy;

    Triangle read(byte[] packed) {
        ShapeField.decodeTriangle(packed, encoded);
        ax = GeoEncodingUtils.decodeLongitude(encoded.aX);
        ay = GeoEncodingUtils.decodeLatitude(encoded.aY);
        bx = GeoEncodingUtils.decodeLongitude(encoded.bX);
        by = GeoEncodingUtils.decodeLatitude(encoded.bY);
        cx = GeoEncodingUtils.decodeLongitude(encoded.cX);
        cy = GeoEncodingUtils.decodeLatitude(encoded.cY);
        return this;
    }

    boolean hasArea() {
        return encoded.type == DecodedTriangle.TYPE.TRIANGLE;
    }

    boolean isLine() {
        return encoded.type == DecodedTriangle.TYPE.LINE;
    }

    Patch asPatch() {
        return new Patch(ax, ay, bx, by, cx, cy);
    }

    double west() {
        return Math.min(ax, Math.min(bx, cx));
    }

    double east() {
        return Math.max(ax, Math.max(bx, cx));
    }

    double south() {
        return Math.min(ay, Math.min(by, cy));
    }

    double north() {
        return Math.max(ay, Math.max(by, cy));
    }

    boolean contains(double x, double y) {
        return hasArea() && Component2D.pointInTriangle(west(), east(), south(), north(), x, y, ax, ay, bx, by, cx, cy);
    }

    /** Once it is moved by so much. It is no point. */
    boolean meets(Component2D area, double x, double y) {
        return hasArea()
                ? area.intersectsTriangle(ax + x, ay + y, bx + x, by + y, cx + x, cy + y)
                : area.intersectsLine(ax + x, ay + y, bx + x, by + y);
    }

    /** For a line, once it is widened by the tolerance. Two that lie along each other need not cross after rounding. */
    boolean meetsAsARibbon(Component2D area) {
        double x = Grid.TOLERANCE;
        double y = (bx - ax) * (by - ay) > 0 ? -x : x;
        return area.intersectsTriangle(ax + x, ay + y, ax - x, ay - y, bx + x, by + y)
                || area.intersectsTriangle(bx + x, by + y, bx - x, by - y, ax - x, ay - y);
    }

    /** Whether a side that is part of the border of the document's area meets that. */
    boolean hasBorderIn(Component2D area) {
        return (encoded.ab && area.intersectsLine(ax, ay, bx, by))
                || (encoded.bc && area.intersectsLine(bx, by, cx, cy))
                || (encoded.ca && area.intersectsLine(cx, cy, ax, ay));
    }
}
