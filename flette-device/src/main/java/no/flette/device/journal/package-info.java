/**
 * Copies the transactions of the index to {@code .flette/journal-v1}, and replays them if the index
 * is lost.
 */
package no.flette.device.journal;
