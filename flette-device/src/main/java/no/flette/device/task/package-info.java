/**
 * The unfinished paths of a folder: one task each, what it waits for, and the order in which tasks
 * get their next step. Capture, publishing and installs all work on these tasks.
 */
package no.flette.device.task;
