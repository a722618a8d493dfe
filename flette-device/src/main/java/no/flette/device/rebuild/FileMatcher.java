package no.flette.device.rebuild;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.ShownVersionTable;
import org.jspecify.annotations.Nullable;

/** Finds the version that an unmatched file shows. Reads the index and changes nothing. */
public final class FileMatcher {
  /** A copy whose name was taken has one of its alternative names. */
  private static final int COPY_NAME_COUNT = 4;

  private final FolderIndex index;
  private final LogReplay replay;
  private ShownVersionTable shownVersions = ShownVersionTable.EMPTY;

  public FileMatcher(FolderIndex index, LogReplay replay) {
    this.replay = replay;
    this.index = index;
  }

  public ShownVersionTable getShownVersions() {
    return shownVersions;
  }

  public void setShownVersions(ShownVersionTable table) {
    shownVersions = table;
  }

  /** Compares the file of {@code entry} with the live versions, and with what it last showed. */
  public Step.@Nullable Match findMatch(Entry entry) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase()) {
      return null;
    }
    Map<String, Step.Match> matches = new HashMap<>();
    BiConsumer<String, Step.Match> keepBest =
        (path, match) ->
            matches.merge(path, match, (first, second) -> second.isProven() ? second : first);
    // The name of a copy does not tell its owner, because its stem may be shortened.
    List<Entry> owners =
        CopyNames.hasMarker(PathKeys.getName(entry.path()))
            ? index.listChildren(PathKeys.getParent(entry.path()))
            : List.of(entry);
    owners.forEach(
        owner -> owner.getLive().forEach(version -> findMatches(owner.path(), version, keepBest)));
    Step.Match match = matches.get(entry.path());
    return match != null ? match : matchReplacedVersion(entry, file);
  }

  /** Reports each unmatched file that shows {@code version} of {@code path}, with its own path. */
  public void findMatches(String path, Version version, BiConsumer<String, Step.Match> onMatch) {
    matchFile(path, null, version, onMatch);
    if (!(version.item() instanceof Item.Directory)
        && index.hasUnmatchedCopy(PathKeys.getParent(path))) {
      for (LocalFile.Copy copy :
          List.of(new LocalFile.Copy(path, false), new LocalFile.Copy(path, true))) {
        for (int attempt = 0; attempt < COPY_NAME_COUNT; attempt++) {
          matchFile(copy.getPath(version, attempt), copy, version, onMatch);
        }
      }
    }
  }

  private void matchFile(
      String path,
      LocalFile.@Nullable Copy copy,
      Version version,
      BiConsumer<String, Step.Match> onMatch) {
    LocalFile file = index.getEntry(path).local();
    if (file != null && file.hasUnknownBase() && file.snapshot().hasContentOf(version.item())) {
      onMatch.accept(
          path,
          new Step.Match(
              new LocalFile(
                  copy, DotSet.of(version.dot()), version, file.snapshot(), file.diskName(), false),
              // A directory is indexed from a listing, which can be stale.
              !file.isDirectory()
                  && version.dot().equals(shownVersions.findDot(path, file.snapshot()))));
    }
  }

  /**
   * A dot that is known and not live is dead, so the grid need not retain its version. During the
   * replay, a move that is still missing can hide a live dot.
   */
  private Step.@Nullable Match matchReplacedVersion(Entry entry, LocalFile file) {
    Dot dot = shownVersions.findDot(entry.path(), file.snapshot());
    return dot != null
            && !replay.isRunning()
            && index.getKnowledge().containsDot(dot)
            && entry.getLive().stream().noneMatch(version -> version.dot().equals(dot))
        ? new Step.Match(
            new LocalFile(null, DotSet.of(dot), null, file.snapshot(), file.diskName(), false),
            !file.isDirectory())
        : null;
  }
}
