/**
 * Compares the working copy with the index after watch events and on a schedule, and reports the
 * differences to the engine.
 */
package no.flette.device.scan;
