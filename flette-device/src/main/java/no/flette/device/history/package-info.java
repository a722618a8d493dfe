/** Lists former versions, restores them, and detects and undoes mass deletes. */
package no.flette.device.history;
