/** Accesses the working copy, its root marker and its private directory {@code .flette}. */
package no.flette.device.disk;
