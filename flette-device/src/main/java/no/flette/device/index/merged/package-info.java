/**
 * The entries by path: merges segments, checkpoints and queued operations into them, and keeps
 * their projection and the derived tables current.
 */
package no.flette.device.index.merged;
