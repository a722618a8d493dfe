/**
 * Connects the tasks to the queue. Uploads or spools the bytes of a save before its capture, and
 * turns the events of the queue into tasks.
 */
package no.flette.device.publish;
