package no.flette.cli.desktop;

/** A desktop notification. Only {@code body} may contain names. Both parts are plain text. */
public record Alert(String title, String body) {}
