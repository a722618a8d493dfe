/** Publishes and lists claims, and makes the files that other devices have claimed read-only. */
package no.flette.device.claims;
