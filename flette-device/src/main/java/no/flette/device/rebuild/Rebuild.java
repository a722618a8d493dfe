package no.flette.device.rebuild;

import java.io.IOException;
import no.flette.device.index.FolderIndex;
import no.flette.platform.Clock;

/** The state of the rebuild of one folder's index, which is also how existing files join. */
public record Rebuild(
    RebuildScope scope,
    PreviousRecords records,
    LogReplay replay,
    FileMatcher matcher,
    HashingOrder hashing,
    CreatedEntries createdEntries,
    UnhashedEntries unhashedEntries) {
  public static Rebuild loadState(FolderIndex index, Clock clock) throws IOException {
    PreviousRecords records = new PreviousRecords(index);
    LogReplay replay = new LogReplay(index, clock);
    FileMatcher matcher = new FileMatcher(index, records, replay);

    return new Rebuild(
        new RebuildScope(index),
        records,
        replay,
        matcher,
        new HashingOrder(index, replay, clock),
        new CreatedEntries(index),
        new UnhashedEntries(index));
  }
}
