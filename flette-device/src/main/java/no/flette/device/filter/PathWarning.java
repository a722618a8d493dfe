package no.flette.device.filter;

/** A path that is treated as configured, but perhaps not as its user expects. */
public record PathWarning(String path, String reason) {}
