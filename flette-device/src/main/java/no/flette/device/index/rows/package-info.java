/** The values that the index stores, and their encodings. */
package no.flette.device.index.rows;
