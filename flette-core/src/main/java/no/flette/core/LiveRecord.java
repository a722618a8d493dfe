package no.flette.core;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A merged record or a queued operation, without its causal fields.
 *
 * @param author the name of the device that wrote it
 * @param holders a hint: the servers that stored it when it was committed
 */
public record LiveRecord(
    Dot dot, String author, long timeMillis, ServerSet holders, Chain chain, Change change) {
  public FileId getNode() {
    return chain.getNode();
  }

  /** Returns the version of a SAVE or KEEP, before the projection applies attributes to it. */
  public @Nullable Version findVersion() {
    return switch (change) {
      case Change.Save save -> createVersion(save);
      case Change.Keep keep ->
          dot.isProvisional() ? keep.version() : keep.version().withHolders(holders);
      default -> null;
    };
  }

  /** Returns the guard of a KEEP. That of any other record is empty. */
  public List<RecordId> getGuard() {
    return change instanceof Change.Keep keep ? keep.guard() : List.of();
  }

  public LiveRecord withChain(Chain newChain) {
    return new LiveRecord(dot, author, timeMillis, holders, newChain, change);
  }

  /** See {@link Change#mapDots}. */
  public LiveRecord mapDots(UnaryOperator<Dot> mapping) {
    return new LiveRecord(
        mapping.apply(dot), author, timeMillis, holders, chain, change.mapDots(mapping));
  }

  /**
   * Returns whether a tree shows the directory rename that this guarded KEEP belongs to, or a later
   * one. True for any other record.
   *
   * @param findLink returns the link of a directory in that tree, or null if it has no record there
   */
  public boolean isRenameShown(Function<FileId, @Nullable Link> findLink) {
    for (RecordId guard : getGuard()) {
      Link shown = findLink.apply(guard.node());
      Chain renamed = chain.findPrefix(guard.node());
      if (shown == null
          || (renamed != null && Link.MOVE_ORDER.compare(shown, renamed.link()) < 0)) {
        return false;
      }
    }
    return true;
  }

  private Version createVersion(Change.Save save) {
    KeptSave kept = save.lineage() == null ? null : save.lineage().keptSave();
    Change.Save.Origin origin =
        kept == null ? save.origin() : new Change.Save.Origin(kept.author(), kept.timeMillis());
    // Only such a record has a rank below its time.
    boolean isLegacyChmodOfCopy = kept != null && save.rank() < timeMillis;
    return new Version(
        dot,
        origin == null ? author : origin.author(),
        origin == null ? timeMillis : origin.timeMillis(),
        save.rank(),
        save.item(),
        holders,
        getNode(),
        save.editCount(),
        save.absorbed(),
        origin == null || isLegacyChmodOfCopy ? null : author);
  }
}
