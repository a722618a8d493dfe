/** Decides the next step of a path from its facts. Performs no I/O. */
package no.flette.device.reconcile;
