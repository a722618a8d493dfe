package no.flette.core;

/**
 * A segment with the facts that its signed commit adds.
 *
 * @param isImport whether its writer let saves go first; it has no effect on the merge
 */
public record CommittedSegment(
    Segment segment, String author, ServerSet holders, boolean isImport) {
  public CommittedSegment(Segment segment, String author, ServerSet holders) {
    this(segment, author, holders, true);
  }
}
