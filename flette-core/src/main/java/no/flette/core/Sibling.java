package no.flette.core;

/**
 * The live versions of a path that have identical content, shown as one file.
 *
 * @param version the member with the highest rank and dot
 * @param dots the dots of all members; the base of an edit of this file
 */
public record Sibling(Version version, DotSet dots) {}
