package no.flette.device.rebuild;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.MoveRules;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexMetadata;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.LostChanges;
import no.flette.device.recovery.ShownVersion;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Gives an unmatched file the version that its path last showed as its base. Serves one search. */
public final class EditMatcher {
  /** Copy tools write, and file systems allocate, multiples of this size. */
  private static final int COPY_BLOCK_BYTES = 512;

  /** What is known of the write that produced an unmatched file. */
  public enum Origin {
    /** Its user renamed a synced file over the recorded one. */
    RENAME,
    /** The lost index had spooled it as a closed save. */
    SPOOLED_SAVE,
    /** Its path had this content before. */
    FORMER_CONTENT,
    UNKNOWN
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final FileMatcher matcher;
  private final ShownVersionTable records;
  private final LostChanges lostChanges;
  private final UnrecordedRenames renames;
  private final Predicate<String> isRecordReplaced;

  /**
   * The recorded dots of the unmatched files, with their versions once the history has shown them.
   */
  private final Map<Dot, @Nullable Version> versionsByDot = new HashMap<>();

  public EditMatcher(
      FolderContext context, Rebuild rebuild, LostChanges lostChanges, UnrecordedRenames renames) {
    this.context = context;
    this.index = context.index();
    this.matcher = rebuild.matcher();
    this.records = matcher.getShownVersions();
    this.lostChanges = lostChanges;
    this.renames = renames;
    this.isRecordReplaced = rebuild.records()::isReplaced;
  }

  /** Reports each entry before the search of the history. */
  public void addEntry(Entry entry) {
    Dot dot =
        entry.local() != null && entry.local().hasUnknownBase()
            ? records.findUncheckedDot(entry.path())
            : null;
    if (dot != null) {
      versionsByDot.put(dot, null);
    }
  }

  /** Reports a version of the history, in the form that {@code path} shows. */
  public void addVersion(String path, Version version) {
    if (versionsByDot.containsKey(version.dot())) {
      versionsByDot.put(version.dot(), version.changePath(path, ""));
    }
  }

  /**
   * Returns the match of {@code file}, the unmatched file of {@code entry}, if it is an edit.
   *
   * @param rejectedDots the versions of a conflict that its user had resolved in favor of the file
   */
  public Step.@Nullable Match matchEdit(
      Entry entry, LocalFile file, Origin origin, DotSet rejectedDots) {
    // At an unselected path the recorded file may have been evicted.
    if (index.getMetadata().isJoin()
        || context.filter().classifyEntry(entry) != PathFilter.Verdict.SYNCED) {
      return null;
    }
    Version base = findLiveBase(entry);
    base = base != null ? base : findMovedBase(entry.path());
    if (base == null) {
      return matchResolvedEdit(entry.path(), file, rejectedDots);
    }
    if (base.item() instanceof Item.Directory
        || (file.isDirectory()
            ? !isReplacedByDirectory(entry.path(), base)
            : mayBeStale(entry.path(), file, base, origin))) {
      return null;
    }
    if (origin == Origin.RENAME && overwritesRenamedFile(entry.path(), file, base)) {
      return null;
    }
    Snapshot snapshot = file.snapshot();
    if (!base.item().permissions().isOwnerOnly()) {
      // Without a record a restriction counts as a chmod, or the edit would be published without
      // it.
      snapshot =
          snapshot.withPermissions(
              Permissions.of(snapshot.stat().permissions().bits() & ~Permissions.OWNER_ONLY));
    }
    return new Step.Match(
        new LocalFile(
            null,
            DotSet.of(base.dot()).computeUnion(rejectedDots),
            base,
            matcher.applyRecordedPermissions(entry.path(), snapshot, base),
            file.diskName(),
            true),
        true);
  }

  /**
   * A queued resolution withdraws the record of its main file, and with it whether a lockless
   * document had been read.
   */
  private Step.@Nullable Match matchResolvedEdit(String path, LocalFile file, DotSet rejectedDots) {
    return rejectedDots.isEmpty() || file.isDirectory() || context.locklessTypes().matchesPath(path)
        ? null
        : new Step.Match(file.markUnpublished(rejectedDots), true);
  }

  private boolean isReplacedByDirectory(String path, Version base) {
    return index.getMetadata().isRootIntact()
        && records.hasRecord(path, ShownVersion.Kind.REMOVED, base);
  }

  /**
   * Returns the recorded version of {@code entry} if it is live, or if a live version only repeats
   * it, as after a chmod. An edit replaces that one too.
   */
  private @Nullable Version findLiveBase(Entry entry) {
    Version found = versionsByDot.get(records.findUncheckedDot(entry.path()));
    Stream<Version> repeated =
        (found == null ? Stream.<Version>empty() : Stream.of(found.changePath("", entry.path())))
            .filter(recorded ->
                entry.getLive().stream()
                    .anyMatch(live ->
                        live.findRepeatedDot() != null
                            && live.keepsSaveOf(recorded)
                            && live.getFileId(entry.path())
                                .equals(recorded.getFileId(entry.path()))));
    return Stream.concat(entry.getLive().stream(), repeated)
        .filter(version ->
            records.wasShowing(renames.getRecordedPath(entry.path()), version.dot())
                || records.hasRecord(entry.path(), ShownVersion.Kind.MOVED, version)
                || records.hasRecord(entry.path(), ShownVersion.Kind.REMOVED, version))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the recorded version of {@code path} if its user had moved it there, or if a colleague
   * has moved its file away since. It may be dead.
   */
  private @Nullable Version findMovedBase(String path) {
    Version version = versionsByDot.get(records.findUncheckedDot(path));
    FileState file = version == null ? null : index.findFile(version.getFileId(""));
    IndexMetadata metadata = index.getMetadata();
    if (version == null
        || file == null
        || isRecordReplaced.test(path)
        || !(metadata.isRootIntact() || metadata.isRootCurrentCopy())) {
      return null;
    }
    boolean isBase =
        (file.getPath().equals(path) || lostChanges.isMovedTo(file.id(), path))
            ? records.hasRecord(path, ShownVersion.Kind.MOVED, version)
            : records.wasShowing(path, version.dot()) && !mayHaveAppliedMove(file);
    return isBase ? version.changePath("", path) : null;
  }

  /**
   * The record of the old path outlasts a move by up to 50 ms, after which a file there is a new
   * one.
   */
  private boolean mayHaveAppliedMove(FileState file) {
    Version location = file.findLocation();
    LocalFile target = index.getEntry(file.getPath()).local();
    return (location != null && location.author().equals(context.deviceName()))
        || (target != null
            && (!target.isPublished()
                || TimeUnit.NANOSECONDS.toMillis(target.snapshot().stat().getLastChangeNanos())
                    < index.getMetadata().getRebuildStartMillis()));
  }

  /**
   * Returns whether {@code file} has taken the name of {@code base}, whose concurrent rename wins.
   */
  private boolean overwritesRenamedFile(String path, LocalFile file, Version base) {
    FileState replaced = index.findFile(base.getFileId(path));
    return replaced != null
        && !file.snapshot().hasContentOf(base.item())
        && MoveRules.survivesLocalDelete(
            replaced.listUnappliedLocations(path), path, DotSet.of(base.dot()), path::equals);
  }

  /** Returns whether {@code file} may derive from an older version than {@code base}. */
  private boolean mayBeStale(String path, LocalFile file, Version base, Origin origin) {
    ShownVersion.Flags flags = records.findFlags(renames.getRecordedPath(path), base);
    if (context.locklessTypes().matchesPath(path) && (flags == null || flags.isUnread())) {
      return true;
    }
    FileStat stat = file.snapshot().stat();
    long modifiedMillis = TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos());
    if (origin == Origin.RENAME
        || (index.getMetadata().isRootIntact()
            && modifiedMillis > index.getMetadata().getRebuildStartMillis())) {
      return false;
    }
    // A backup may have read the file before the log, and an aborted restore leaves a part of it.
    return origin == Origin.FORMER_CONTENT
        || modifiedMillis <= base.timeMillis()
        || (origin == Origin.UNKNOWN
            && stat.size() % COPY_BLOCK_BYTES == 0
            && stat.size() < base.item().getFileSize());
  }
}
