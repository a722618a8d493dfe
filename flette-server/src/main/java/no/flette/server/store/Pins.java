package no.flette.server.store;

import java.util.List;
import java.util.Objects;
import no.flette.core.PackRange;
import no.flette.grid.proto.SegmentKey;
import org.jspecify.annotations.Nullable;

/** One view of the three kinds of {@link Pin}, for repair and trimming. */
public final class Pins {
  private final Index index;
  private final ExtentIndex extents;
  private final CommitIndex commits;
  private final CheckpointIndex checkpoints;
  private final GroupIndex groups;

  Pins(
      Index index,
      ExtentIndex extents,
      CommitIndex commits,
      CheckpointIndex checkpoints,
      GroupIndex groups) {
    this.index = index;
    this.extents = extents;
    this.commits = commits;
    this.checkpoints = checkpoints;
    this.groups = groups;
  }

  /** Returns null if {@code key} was never pinned, or is released or dropped. */
  public @Nullable Pin findPin(PinKey key) {
    return switch (key.kind()) {
      case GROUP -> groups.findPin(key);
      case PAGES -> {
        StoredCheckpoint stored = checkpoints.findCheckpoint(key);
        yield stored == null
            ? null
            : new Pin(key, stored.getId(), stored.parsed().checkpoint().holders());
      }
      default -> {
        StoredCommit stored = commits.findCommit(key.toCommitKey());
        yield stored == null
                || !stored.getKey().equals(key.toCommitKey())
                || !commits.isPinned(stored.commit())
            ? null
            : new Pin(key, stored.commit().segmentId(), stored.commit().holders());
      }
    };
  }

  /** Returns the pinned ranges that are absent or known to be damaged; none without a pin. */
  public List<PackRange> findMissingRanges(PinKey key) {
    return locateRanges(key).missingRanges();
  }

  /** Applies {@link ExtentIndex#locateRanges} to the pinned ranges. */
  public ExtentIndex.Lookup locateRanges(PinKey key) {
    return extents.locateRanges(key.folderId(), listRanges(key));
  }

  /** Returns the pinned ranges; none without a pin. */
  public List<PackRange> listRanges(PinKey key) {
    if (findPin(key) == null) {
      return List.of();
    }
    return switch (key.kind()) {
      case GROUP -> groups.getRanges(key);
      case PAGES ->
          Objects.requireNonNull(checkpoints.findCheckpoint(key)).parsed().listPageRanges();
      default -> commits.getReferences(key.toCommitKey());
    };
  }

  /** Releases a segment or a group. A commit stays, and an index rebuild may restore its pin. */
  public void releasePin(PinKey key) {
    if (findPin(key) == null) {
      return;
    }
    if (key.kind() == SegmentKey.Kind.GROUP) {
      groups.releaseGroup(key);
    } else {
      commits.releasePin(key.toCommitKey());
    }
    index.commitWrites();
  }
}
