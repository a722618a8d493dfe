package no.flette.device.history;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import no.flette.core.Item;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/** The changes that a dry run has listed, each with the contents that it would replace. */
final class RestorePreview {
  private final String path;
  private final HistoryApi.Source source;
  private final LongStream.Builder hashes = LongStream.builder();
  private long[] sortedHashes = {};

  RestorePreview(String path, HistoryApi.Source source) {
    this.path = path;
    this.source = source;
  }

  String getPath() {
    return path;
  }

  /** Returns the source of the dry run, for a run that makes its changes. */
  HistoryApi.Source getSource() {
    return switch (source) {
      case HistoryApi.Time time ->
          new HistoryApi.Time(
              time.timeMillis(),
              time.isMissingOnly(),
              time.allowsPartialView(),
              time.removesNewPaths(),
              false);
      case HistoryApi.MilestoneName milestone ->
          new HistoryApi.MilestoneName(
              milestone.selector(), milestone.isMissingOnly(), milestone.removesNewPaths(), false);
      case HistoryApi.VersionId version -> version;
    };
  }

  /** {@code item} is what {@code entry} gets; null for a removal. */
  void addChange(Entry entry, @Nullable Item item) {
    hashes.add(hashChange(entry, item));
  }

  /** Call when the dry run has ended. */
  void finishChanges() {
    sortedHashes = hashes.build().sorted().toArray();
  }

  boolean containsChange(Entry entry, @Nullable Item item) {
    return Arrays.binarySearch(sortedHashes, hashChange(entry, item)) >= 0;
  }

  private static long hashChange(Entry entry, @Nullable Item item) {
    List<String> replaced =
        entry.getLive().stream()
            .map(live -> describeContent(live.item()))
            .distinct()
            .sorted()
            .toList();
    return NewPathRemover.hashPath(
        entry.path() + "\0" + (item == null ? "" : describeContent(item)) + replaced);
  }

  static String describeContent(Item item) {
    return Snapshot.getType(item) + ":" + Snapshot.getHash(item);
  }
}
