/**
 * Applies the merged state to the working copy: probes, downloads, atomic swaps and moves, and
 * their recovery after a crash.
 */
package no.flette.device.install;
