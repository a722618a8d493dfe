/** Recognizes a working copy that was restored from a backup, and reads what it showed before. */
package no.flette.device.recovery;
