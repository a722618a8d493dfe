/**
 * The tables that only this device has: unfinished work, the queue, the ignore state, and lookups
 * of local files.
 */
package no.flette.device.index.local;
