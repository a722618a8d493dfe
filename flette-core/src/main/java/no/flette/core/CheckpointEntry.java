package no.flette.core;

/**
 * One path in a checkpoint. It has a live version, a pending dot or a departed dot.
 *
 * @param state the state of the files whose home path is {@code path}
 * @param departed the {@linkplain SegmentMerge#getDepartedDots departed dots} of {@code path}
 */
public record CheckpointEntry(String path, PathState state, DotSet departed) {
  public CheckpointEntry(String path, PathState state) {
    this(path, state, DotSet.EMPTY);
  }
}
