package no.flette.core;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The rename of a directory, while {@link Capture} keeps its descendants.
 *
 * @param chains the new chains of the directory's nodes
 * @param guard the records that a delete of the directory replaces, and this rename does not
 */
public record DirectoryMove(
    String sourcePath, String targetPath, List<Chain> chains, List<RecordId> guard) {
  /** See {@link Change#mapDots}. */
  public DirectoryMove mapDots(UnaryOperator<Dot> mapping) {
    return new DirectoryMove(sourcePath, targetPath, chains, RecordId.mapDots(guard, mapping));
  }
}
