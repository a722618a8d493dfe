/**
 * Wires the packages task, capture, publish, install and documents together, dispatches each step
 * to one of them, and runs the commands that change the working copy.
 */
package no.flette.device.engine;
