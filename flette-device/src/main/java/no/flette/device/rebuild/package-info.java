/**
 * Matches the files of a working copy with known versions, after a join or a restore has left the
 * index empty.
 */
package no.flette.device.rebuild;
