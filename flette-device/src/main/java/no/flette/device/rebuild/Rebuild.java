package no.flette.device.rebuild;

import no.flette.device.index.FolderIndex;
import no.flette.device.index.VacatedPaths;
import no.flette.platform.Clock;

/** The state of the rebuild of one folder's index, which is also how existing files join. */
public record Rebuild(
    RebuildScope scope,
    LogReplay replay,
    FileMatcher matcher,
    HashingOrder hashing,
    CreatedDirectories createdDirectories) {
  public static Rebuild loadState(FolderIndex index, Clock clock, String deviceName) {
    LogReplay replay = new LogReplay(index, clock);
    FileMatcher matcher = new FileMatcher(index, replay, deviceName);
    index
        .getMoves()
        .vacatedPaths()
        .setMergeState(
            new VacatedPaths.MergeState(
                clock::getWallMillis,
                index::isMergingCheckpoint,
                replay::predatesIndex,
                (path, dot) ->
                    (index.getMetadata().isRootIntact() || index.getMetadata().isRootCurrentCopy())
                        && matcher.getShownVersions().wasShowing(path, dot)));
    return new Rebuild(
        new RebuildScope(index),
        replay,
        matcher,
        new HashingOrder(index, replay, clock),
        new CreatedDirectories(index));
  }
}
