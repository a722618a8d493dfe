/** Reads the index formats of earlier releases, and converts them with their queued work. */
package no.flette.device.index.migration;
