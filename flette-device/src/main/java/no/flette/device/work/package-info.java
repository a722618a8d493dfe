/**
 * What the components of one folder share: its context, the scan queue, budgets, generations and
 * batches.
 */
package no.flette.device.work;
