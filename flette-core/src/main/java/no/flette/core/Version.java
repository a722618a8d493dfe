package no.flette.core;

/**
 * One state of a path.
 *
 * @param author the name of the device that wrote it
 * @param timeMillis the writer's wall clock; used for display and retention only
 * @param rank orders concurrent versions for the choice of file name; never decides survival
 * @param holders a hint: the servers that stored the version when it was committed
 */
public record Version(
    Dot dot, String author, long timeMillis, long rank, Item item, ServerSet holders) {}
