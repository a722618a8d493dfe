/**
 * Finds out what the user did, and queues it. Reads changed paths, recognizes renames and restored
 * backups, and turns each change into operations.
 */
package no.flette.device.capture;
