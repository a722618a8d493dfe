/**
 * The persistent state of one folder on one device. {@link no.flette.device.index.FolderIndex}
 * opens it and combines the tables of the subpackages.
 */
package no.flette.device.index;
