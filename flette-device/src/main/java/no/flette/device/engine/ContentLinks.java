package no.flette.device.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;

/**
 * Saves the download after a rename that was published as a delete and a create, such as a change
 * of extension. The new path copies the old file, whose removal waits for that.
 */
record ContentLinks(FolderIndex index, PathTable table) {
  /** Pairs the files that a merged segment removes with those that it adds, by content. */
  void linkTasks(Segment segment) {
    Map<Hash, PathTask> sourcesByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      PathTask source = record.isDelete() ? table.findTask(record.getWrittenPath()) : null;
      LocalFile main = source == null ? null : index.getEntry(source.path).getMain();
      if (source != null && main != null && main.snapshot().isFile()) {
        sourcesByHash.put(main.snapshot().hash(), source);
      }
    }
    for (LogRecord record : sourcesByHash.isEmpty() ? List.<LogRecord>of() : segment.records()) {
      PathTask source =
          record.item() instanceof Item.File file ? sourcesByHash.get(file.content().hash()) : null;
      PathTask target = table.findTask(record.getWrittenPath());
      if (source != null && target != null) {
        source.install.contentTargetPath = target.path;
        target.install.contentSourcePath = source.path;
      }
    }
  }
}
