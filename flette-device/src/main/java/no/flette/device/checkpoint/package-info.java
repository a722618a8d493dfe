/** Merges checkpoints into the index, and collects records that no path shows. */
package no.flette.device.checkpoint;
