package io.sluice.catalog;

import io.sluice.access.Rights;

/** On whose behalf the catalog is changed. Any thread may call it. */
public interface ChangeAuthor {
    /** The cluster itself. */
    ChangeAuthor CLUSTER = new ChangeAuthor() {
        @Override
        public Rights rights() {
            return Rights.ALL;
        }

        @Override
        public void review(Catalog before, Catalog after) {}

        @Override
        public void onStored() {}
    };

    Rights rights();

    /** Is shown each try of a change before that is sent, and throws a 403 if the difference is beyond its rights. */
    void review(Catalog before, Catalog after);

    /** The try that it was shown last is in the bucket. */
    void onStored();
}
