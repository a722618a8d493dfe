package no.flette.core;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record that {@link Capture} fixes. It depends only on the user's action and on the
 * working copy. {@link RecordSealer} adds the rest.
 *
 * @param sequence its position in the queue, from 1. Later operations and local rows name it by the
 *     {@linkplain Dot#ofSequence provisional dot} of that number.
 * @param base the records that it replaces
 * @param predecessors as in {@link LogRecord}
 * @param sourcePath as in {@link LogRecord}
 */
public record NodeOperation(
    long sequence,
    long timeMillis,
    Chain chain,
    Change change,
    DotSet base,
    DotSet predecessors,
    @Nullable String sourcePath) {
  public FileId getNode() {
    return chain.getNode();
  }

  public Dot getProvisionalDot() {
    return Dot.ofSequence(sequence);
  }

  /** Returns the sequence numbers of the earlier operations whose dots this one needs. */
  public Set<Long> listDependencies() {
    Set<Long> sequences = new TreeSet<>();
    var _ =
        mapDots(dot -> {
          if (dot.isProvisional()) {
            sequences.add(dot.getSequence());
          }
          return dot;
        });
    return sequences;
  }

  /** See {@link Change#mapDots}. */
  public NodeOperation mapDots(UnaryOperator<Dot> mapping) {
    return new NodeOperation(
        sequence,
        timeMillis,
        chain,
        change.mapDots(mapping),
        base.mapProvisionalDots(mapping),
        predecessors.mapProvisionalDots(mapping),
        sourcePath);
  }

  /**
   * Returns this operation with a chain and a source path that the log format accepts. Merged
   * renames can exceed the limits of a path, and a partly installed one can repeat a node.
   */
  public NodeOperation toEncodable() {
    String source = sourcePath;
    while (source != null && source.contains("/") && PathKeys.findProblem(source).isPresent()) {
      source = source.substring(source.indexOf('/') + 1);
    }
    return new NodeOperation(
        sequence, timeMillis, chain.toEncodable(), change, base, predecessors, source);
  }

  public NodeOperation withTime(long newTimeMillis) {
    return new NodeOperation(
        sequence, newTimeMillis, chain, change, base, predecessors, sourcePath);
  }

  public NodeOperation withChange(Change newChange) {
    return new NodeOperation(
        sequence, timeMillis, chain, newChange, base, predecessors, sourcePath);
  }

  /** Returns the record that represents this operation in the projection until it is sealed. */
  public LiveRecord toLiveRecord(String author) {
    return new LiveRecord(getProvisionalDot(), author, timeMillis, ServerSet.EMPTY, chain, change);
  }
}
