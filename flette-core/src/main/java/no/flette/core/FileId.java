package no.flette.core;

/**
 * The identity of a file, directory or symbolic link. Edits and moves preserve it.
 *
 * @param homePath the key of the file's {@link PathState}; normally the path of its creation
 * @param creationDot distinguishes the files that have one {@code homePath}
 */
public record FileId(String homePath, Dot creationDot) {}
