/**
 * Protects documents that an application has open: detects them, tracks which version an editor has
 * loaded, and keeps replaced files that may still get a save.
 */
package no.flette.device.documents;
