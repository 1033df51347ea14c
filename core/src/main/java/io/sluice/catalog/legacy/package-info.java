/**
 * The forms that the catalog and its definitions had before format 6, where they differ by more than a missing field. They are converted
 * here as they are read, and at feature level 2 as they are written, so no other code knows of them.
 */
package io.sluice.catalog.legacy;
