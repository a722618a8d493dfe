/** Fetches and evicts the files of a folder that is not kept whole. */
package no.flette.device.ondemand;
