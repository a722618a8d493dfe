package no.flette.server.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import org.jspecify.annotations.Nullable;

/** The milestones and drafts among the rows of the {@link CheckpointIndex}. */
public final class MilestoneIndex {
  private final Map<FolderId, Map<Long, StoredCheckpoint>> milestonesByFolder =
      new LinkedHashMap<>();
  private long digest;

  MilestoneIndex() {}

  public List<StoredCheckpoint> listMilestones(FolderId folderId) {
    return List.copyOf(milestonesByFolder.getOrDefault(folderId, Map.of()).values());
  }

  public Stream<StoredCheckpoint> streamMilestones() {
    return milestonesByFolder.values().stream().flatMap(milestones -> milestones.values().stream());
  }

  /** Returns the saved milestone that has the pages of {@code draft}. */
  public Optional<StoredCheckpoint> findSuccessor(SignedCheckpoint draft) {
    return draft.isVerified()
        ? Optional.empty()
        : listMilestones(draft.folder()).stream()
            .filter(stored ->
                stored.isSavedMilestone()
                    && stored.parsed().checkpoint().headerHash().equals(draft.headerHash()))
            .findFirst();
  }

  /** Returns a value that changes with the set of milestones, and is 0 without any. */
  public long getDigest() {
    return digest;
  }

  @Nullable StoredCheckpoint findMilestone(PinKey key) {
    return milestonesByFolder.getOrDefault(key.folderId(), Map.of()).get(key.id());
  }

  void addMilestone(StoredCheckpoint stored) {
    milestonesByFolder
        .computeIfAbsent(stored.getFolderId(), _ -> new LinkedHashMap<>())
        .put(stored.getId().word0(), stored);
    digest ^= stored.getId().word0();
  }

  void removeMilestone(StoredCheckpoint stored) {
    Objects.requireNonNull(milestonesByFolder.get(stored.getFolderId()))
        .remove(stored.getId().word0());
    digest ^= stored.getId().word0();
  }

  void clearMilestones() {
    milestonesByFolder.clear();
    digest = 0;
  }
}
