package no.flette.device;

import java.util.Map;
import no.flette.device.filter.Selection;

/**
 * The settings of a device that are not part of the membership.
 *
 * @param selectionsByFolderName a folder without an entry is kept whole
 */
public record DeviceConfig(Map<String, Selection> selectionsByFolderName) {
  public static final DeviceConfig DEFAULT = new DeviceConfig(Map.of());

  Selection getSelection(String folderName) {
    return selectionsByFolderName.getOrDefault(folderName, Selection.ALL);
  }
}
