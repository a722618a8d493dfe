package no.flette.device.rebuild;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.ShownVersion;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Gives an unmatched file the version that its path last showed as its base. Serves one search. */
public final class EditMatcher {
  /** Copy tools write, and file systems allocate, multiples of this size. */
  private static final int COPY_BLOCK_BYTES = 512;

  private final FolderContext context;
  private final FolderIndex index;
  private final Rebuild rebuild;
  private final ShownVersionTable records;
  private final Predicate<Entry> hasFormerContent;

  /**
   * The recorded versions of unmatched files whose nodes a colleague has moved away. They may be
   * dead.
   */
  private final Map<String, PathView> movedBasesByPath = new HashMap<>();

  /** The contents of the unmatched files that have a live base, and those of their bases. */
  private final Set<Hash> editedHashes = new HashSet<>();

  private final Set<Hash> baseHashes = new HashSet<>();

  /**
   * {@code hasFormerContent} tells whether an entry's file has a content that was replaced there.
   */
  public EditMatcher(FolderContext context, Rebuild rebuild, Predicate<Entry> hasFormerContent) {
    this.context = context;
    this.index = context.index();
    this.rebuild = rebuild;
    this.records = rebuild.records().getTable();
    this.hasFormerContent = hasFormerContent;
  }

  /** Reports each entry after the search of the history, which may replace a matched file. */
  public void addEntry(Entry entry) {
    LocalFile file = entry.local();
    if (file != null && file.hasUnknownBase() && !file.isDirectory()) {
      findLiveBase(entry)
          .ifPresent(view -> {
            editedHashes.add(file.snapshot().hash());
            baseHashes.add(Snapshot.getHash(view.listVersions().getFirst().item()));
          });
    }
  }

  /** Reports a version of the history that {@code path} may have shown, as the view of its node. */
  public void addVersion(String path, PathView view) {
    Version version = view.listVersions().getFirst();
    if (records.wasShowing(path, version.dot()) && !rebuild.records().isReplaced(path)) {
      LocalFile file = index.getEntry(path).local();
      StoredNode node =
          file != null && file.hasUnknownBase() ? index.findNode(version.node()) : null;
      if (node != null
          && !node.isHidden()
          && !node.path().equals(path)
          && !mayHaveAppliedMove(node)) {
        movedBasesByPath.put(path, view);
      }
    }
  }

  /** Returns the match of {@code file}, the unmatched file of {@code entry}, if it is an edit. */
  Step.@Nullable Match matchEdit(Entry entry, LocalFile file) {
    // At an unselected path the recorded file may have been evicted.
    if (index.getMetadata().isJoin()
        || file.isDirectory()
        || context.filter().classifyEntry(entry) != PathFilter.Verdict.SYNCED) {
      return null;
    }
    PathView view = findLiveBase(entry).orElse(movedBasesByPath.get(entry.path()));
    if (view == null) {
      return null;
    }
    Version base = view.listVersions().getFirst();
    if (base.item() instanceof Item.Directory || mayBeStale(entry, file, base)) {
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
    snapshot = rebuild.matcher().applyRecordedPermissions(entry.path(), snapshot, base);
    return new Step.Match(
        LocalFile.ofView(null, view, base, snapshot, file.diskName())
            .markUnpublished(view)
            .deferRestriction(Permissions.DEFAULT),
        true);
  }

  /** The recorded version may have been a queued save, which had no dot yet. */
  private Optional<PathView> findLiveBase(Entry entry) {
    String path = rebuild.matcher().getRecordedPath(entry.path());
    return entry.getLive().stream()
        .filter(version ->
            records.wasShowing(path, version.dot())
                || records.hasRecord(path, ShownVersion.Kind.MOVED, version)
                || (version.author().equals(context.deviceName())
                    && records.hasQueuedSave(path, Snapshot.ofItem(version.item()))))
        .findFirst()
        .map(version -> FileMatcher.selectVersion(entry.view(), version));
  }

  /**
   * A log of an earlier release lags behind a move, after which a file at the old path is a new
   * one.
   */
  private boolean mayHaveAppliedMove(StoredNode node) {
    LocalFile target = index.getEntry(node.path()).local();
    return target != null
        && (!target.isPublished()
            || TimeUnit.NANOSECONDS.toMillis(target.snapshot().stat().getLastChangeNanos())
                < index.getMetadata().getRebuildStartMillis());
  }

  /** Returns whether {@code file} may derive from an older version than {@code base}. */
  private boolean mayBeStale(Entry entry, LocalFile file, Version base) {
    String path = rebuild.matcher().getRecordedPath(entry.path());
    ShownVersion.Flags flags = records.findFlags(path, base);
    if (context.locklessTypes().matchesPath(entry.path()) && (flags == null || flags.isUnread())) {
      return true;
    }
    FileStat stat = file.snapshot().stat();
    long modifiedMillis = TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos());
    if (records.hasQueuedSave(path, file.snapshot())
        || (stat.size() > 0 && rebuild.records().hasRemovedContent(file.snapshot().hash()))
        || (index.getMetadata().isRootIntact()
            && modifiedMillis > index.getMetadata().getRebuildStartMillis())) {
      return false;
    }
    // An exchange of files keeps their times, and every content.
    boolean isExchanged =
        baseHashes.contains(file.snapshot().hash())
            && editedHashes.contains(Snapshot.getHash(base.item()));
    // A backup may have read the file before the journal, and an aborted restore leaves a part of
    // it.
    boolean mayBePartial =
        stat.size() % COPY_BLOCK_BYTES == 0 && stat.size() < base.item().getFileSize();
    if (rebuild.matcher().postdatesCopy(file)) {
      return mayBePartial;
    }
    return hasFormerContent.test(entry)
        || (!isExchanged && (modifiedMillis <= base.timeMillis() || mayBePartial));
  }
}
