/**
 * Stores captured operations until the servers acknowledge them: orders them, uploads their
 * content, and seals and commits them.
 */
package no.flette.device.queue;
