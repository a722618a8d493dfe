package no.flette.device.rebuild;

import no.flette.device.index.FolderIndex;
import no.flette.platform.Clock;

/** The state of the rebuild of one folder's index, which is also how existing files join. */
public record Rebuild(
    RebuildScope scope, LogReplay replay, FileMatcher matcher, HashingOrder hashing) {
  public static Rebuild loadState(FolderIndex index, Clock clock) {
    LogReplay replay = new LogReplay(index, clock);
    return new Rebuild(
        new RebuildScope(index),
        replay,
        new FileMatcher(index, replay),
        new HashingOrder(index, replay, clock));
  }
}
