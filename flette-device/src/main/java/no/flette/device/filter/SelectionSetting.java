package no.flette.device.filter;

import java.io.IOException;
import java.util.List;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The selection of one folder, which follows the renames of the directories that it names. */
public final class SelectionSetting {
  /** Stores a selection in the device's configuration. */
  public interface Writer {
    void writeSelection(String folderName, Selection selection) throws IOException;
  }

  private final String folderName;
  private final List<FormerSelection> formerSelections;
  private final Writer writer;
  private final @Nullable Long cacheBytes;
  private Selection selection;

  public SelectionSetting(
      String folderName,
      Selection selection,
      List<FormerSelection> formerSelections,
      Writer writer,
      @Nullable Long cacheBytes) {
    this.cacheBytes = cacheBytes;
    this.formerSelections = formerSelections;
    this.folderName = folderName;
    this.selection = selection;
    this.writer = writer;
  }

  public List<FormerSelection> listFormerSelections() {
    return formerSelections;
  }

  /** Returns the size limit of the unpinned files, or null unless files are fetched on demand. */
  public @Nullable Long getCacheBytes() {
    return cacheBytes;
  }

  Selection getSelection() {
    return selection;
  }

  /** Blocks the loop for a small write, so that the configuration changes before the index does. */
  void setSelection(Selection changed) {
    selection = changed;
    try {
      writer.writeSelection(folderName, changed);
    } catch (IOException e) {
      LoggerFactory.getLogger(SelectionSetting.class)
          .warn(
              "folder {}: the selection ({}) lasts only until a restart: {}",
              folderName,
              changed,
              Errors.describeError(e));
    }
  }
}
