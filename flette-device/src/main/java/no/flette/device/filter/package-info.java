/** Decides which paths are synced, from the ignore rules and the selection. */
package no.flette.device.filter;
