package no.flette.device.claims;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import no.flette.platform.fs.Watcher;

/**
 * Records which files got new attributes after they were closed or moved in, while a claim protects
 * any content. Timestamps miss that within a clock tick. Confined to the event loop.
 */
public final class AttributeEvents {
  private static final int MAX_PATH_COUNT = 65_536;

  /** What the watcher has reported about a file. */
  enum Evidence {
    /** It had no event, as in a directory that was not watched yet. */
    NONE,
    NO_LATER_CHANGE,
    LATER_CHANGE
  }

  private final ProtectedContents contents;
  private final SequencedMap<String, Evidence> evidenceByDiskPath = new LinkedHashMap<>();

  public AttributeEvents(ProtectedContents contents) {
    this.contents = contents;
  }

  public void observeEvent(Watcher.Event event) {
    if (contents.isEmpty() || event.kind() == Watcher.Kind.OVERFLOW) {
      evidenceByDiskPath.clear();
      return;
    }
    switch (event.kind()) {
      case CLOSED -> evidenceByDiskPath.putLast(event.path(), Evidence.NO_LATER_CHANGE);
      case ATTRIBUTES -> evidenceByDiskPath.putLast(event.path(), Evidence.LATER_CHANGE);
      case CHANGED -> evidenceByDiskPath.putIfAbsent(event.path(), Evidence.NO_LATER_CHANGE);
      case REMOVED -> evidenceByDiskPath.remove(event.path());
      default -> {}
    }
    if (evidenceByDiskPath.size() > MAX_PATH_COUNT) {
      evidenceByDiskPath.pollFirstEntry();
    }
  }

  Evidence getEvidence(String diskPath) {
    return evidenceByDiskPath.getOrDefault(diskPath, Evidence.NONE);
  }
}
