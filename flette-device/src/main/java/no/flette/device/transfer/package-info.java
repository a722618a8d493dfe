/** Uploads and downloads the content of files, within the limits of the transfer slots. */
package no.flette.device.transfer;
