package no.flette.device.documents;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import no.flette.device.index.local.Journal;
import no.flette.device.index.rows.RetainedFile;
import no.flette.device.reconcile.RetentionBudget;
import org.jspecify.annotations.Nullable;

/** The rows of the {@link RetainedFiles}. Only their totals and the active rows are in memory. */
final class RetainedFileTable {
  private final Journal journal;
  private final Map<String, RetainedFile> activeFilesByPrivatePath = new LinkedHashMap<>();
  private long fileCount;
  private long allocatedBytes;
  private String lastPolledPath = "";

  RetainedFileTable(Journal journal, long wallMillis) {
    this.journal = journal;
    journal.indexRetainedPaths();
    journal
        .streamRetainedPages()
        .forEach(page -> {
          for (RetainedFile file : page) {
            updateTotals(file, 1);
            activeFilesByPrivatePath.put(file.privatePath(), file);
          }
          evictInactiveFiles(wallMillis);
        });
  }

  RetentionBudget.Usage getUsage() {
    return new RetentionBudget.Usage(fileCount, allocatedBytes);
  }

  @Nullable RetainedFile findFile(String privatePath) {
    RetainedFile active = activeFilesByPrivatePath.get(privatePath);
    return active != null ? active : journal.findRetained(privatePath);
  }

  /** Includes every file that {@link RetainedFile#isLastCopy}. */
  List<RetainedFile> listActiveFiles() {
    return List.copyOf(activeFilesByPrivatePath.values());
  }

  /** Returns the active files and the next page of the index, in round-robin order. */
  List<RetainedFile> selectFilesToPoll() {
    List<RetainedFile> page = journal.listRetained(lastPolledPath);
    lastPolledPath = page.isEmpty() ? "" : page.getLast().privatePath();
    Map<String, RetainedFile> selected = new LinkedHashMap<>(activeFilesByPrivatePath);
    page.forEach(file -> selected.putIfAbsent(file.privatePath(), file));
    return List.copyOf(selected.values());
  }

  /** Stores {@code file}, which is active at least until {@link #evictInactiveFiles}. */
  void putFile(RetainedFile file) {
    storeRow(file);
    activeFilesByPrivatePath.put(file.privatePath(), file);
  }

  /** Stores {@code file} without making it active. */
  void storeRow(RetainedFile file) {
    updateTotals(findFile(file.privatePath()), -1);
    updateTotals(file, 1);
    journal.putRetained(file);
  }

  /** Applies {@code mapPath} to the files at and below {@code root}, whether active or not. */
  void movePaths(String root, UnaryOperator<String> mapPath) {
    for (RetainedFile file :
        fileCount == 0 ? List.<RetainedFile>of() : journal.listRetainedWithin(root)) {
      RetainedFile moved = file.withPath(mapPath.apply(file.path()));
      journal.removeRetained(file);
      journal.putRetained(moved);
      activeFilesByPrivatePath.replace(file.privatePath(), moved);
    }
  }

  /** {@code file} must be the current row. */
  void removeFile(RetainedFile file) {
    updateTotals(file, -1);
    activeFilesByPrivatePath.remove(file.privatePath());
    journal.removeRetained(file);
  }

  void evictInactiveFiles(long wallMillis) {
    RetentionBudget.listInactive(
            listActiveFiles().stream().filter(file -> !file.isLastCopy()).toList(), wallMillis)
        .forEach(file -> activeFilesByPrivatePath.remove(file.privatePath()));
  }

  private void updateTotals(@Nullable RetainedFile file, int sign) {
    if (file != null) {
      fileCount += sign;
      allocatedBytes += sign * RetentionBudget.getAllocatedBytes(file);
    }
  }
}
