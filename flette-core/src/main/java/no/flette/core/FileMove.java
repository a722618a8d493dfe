package no.flette.core;

/**
 * A move of one file that is to be published.
 *
 * @param depth as in {@link Item.Location}
 * @param shownDots as in {@link Item.Location}
 */
public record FileMove(String sourcePath, String targetPath, int depth, DotSet shownDots) {
  /** Returns the move that {@code location} of {@code file} records. */
  public static FileMove ofLocation(FileState file, Version location) {
    Item.Location item = FileState.getMove(location);
    return new FileMove(
        item.sourcePath(), file.getWrittenPath(location), item.depth(), item.shownDots());
  }

  Item.Location toLocation(int renameCount) {
    return new Item.Location(sourcePath, renameCount, depth, shownDots);
  }

  /** Returns the single move that has the effect of this one followed by {@code next}. */
  FileMove appendMove(FileMove next) {
    return new FileMove(
        sourcePath,
        next.targetPath,
        Math.min(depth, next.depth),
        shownDots.computeUnion(next.shownDots));
  }
}
