/**
 * Key spaces, transactions, checksums and field encodings on a key-value store. Nothing here knows
 * what a row means.
 */
package no.flette.device.index.store;
