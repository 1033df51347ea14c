package io.sluice.bench.traffic;

/** One clause of a search's filter, as query JSON and as the test that it stands for. */
public sealed interface Filter {
    String json();

    boolean accepts(Listing listing);

    record Category(int category) implements Filter {
        @Override
        public String json() {
            return "{\"term\":{\"category\":\"" + Listing.categoryName(category) + "\"}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return listing.category() == category;
        }
    }

    record Price(int from, int below) implements Filter {
        @Override
        public String json() {
            return "{\"range\":{\"price\":{\"gte\":" + from + ",\"lt\":" + below + "}}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return listing.price() >= from && listing.price() < below;
        }
    }

    record InStock() implements Filter {
        @Override
        public String json() {
            return "{\"range\":{\"stock\":{\"gt\":0}}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return listing.stock() > 0;
        }
    }

    record FreeShipping() implements Filter {
        @Override
        public String json() {
            return "{\"term\":{\"free_shipping\":true}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return listing.freeShipping();
        }
    }

    record Sku(int item) implements Filter {
        @Override
        public String json() {
            return "{\"term\":{\"sku\":\"" + Listing.sku(item) + "\"}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return listing.item() == item;
        }
    }

    /** A bound later than every listing. It excludes nothing, and makes the request unlike any other. */
    record ListedBefore(long millisAfterLatest) implements Filter {
        @Override
        public String json() {
            return "{\"range\":{\"listed\":{\"lte\":" + (Listing.LATEST_LISTED_MILLIS + millisAfterLatest) + "}}}";
        }

        @Override
        public boolean accepts(Listing listing) {
            return true;
        }
    }
}
