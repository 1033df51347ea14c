# Relating shapes exactly

## The problem

An independent test found four wrong answers in `geo_shape`, all in Lucene's own query: a point missed itself, `within` missed whatever touched a southern or western border, and `contains` missed a document once it had a second area. The query could not be stopped either. The documents are triangles on a grid of about a centimetre, and that format had to stay.

## Options

| Option | Why, or why not |
|---|---|
| Round the query to the same grid, and keep Lucene's query | It mends the point and the borders. But neighbouring plots then share corners exactly, and Lucene takes a triangle that fills a notch of the query for inside. `contains` stays wrong |
| Buffer and unite with JTS | Its overlay cannot be stopped, and two combs of 5,000 points cross millions of times |
| Confirm doubtful documents from their sources | It reads a source for every document on a border |
| **Walk the triangles ourselves, and clip near borders** | Chosen |

`within` and `contains` are one question: do some convex patches together cover another? `Patch` answers it by cutting away each cover, widened by 1.5e-7 degrees. That is a little more than rounding can move a point, so equal borders stay equal, and the seams between adjacent areas close. Lucene's edge tree still decides all that is clearly inside or outside, so only triangles at a border are clipped.

For `contains`, a document that has one point of the shape and no border in it matches at once. Only the others' triangles are gathered, and they count as the search's memory.

## What we got wrong

We first gave the tolerance only to points. The exact model in `GeoShapesTest` then failed on corners that touch a slanted side, and after that on two slanted lines that lie along each other: rounded, they run side by side and never cross. A triangle is now also tried moved by the tolerance, and a line as a ribbon.

A circle is still Lucene's for `intersects` and `within`. For `contains` a polygon of 256 sides around it decides the doubtful documents, unless the circle reaches a pole or the date line. There a document with a border in the circle does not match.

## Cost

The new query was not timed against Lucene's. A `within` or `contains` query cuts its polygon into triangles first, so one that crosses itself now gets a 400.
