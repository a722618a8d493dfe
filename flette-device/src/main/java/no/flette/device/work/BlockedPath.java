package no.flette.device.work;

/** A path that cannot be synced now. */
public record BlockedPath(String path, String reason) {}
