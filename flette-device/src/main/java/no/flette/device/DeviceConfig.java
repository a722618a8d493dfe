package no.flette.device;

import java.util.Map;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;

/**
 * The settings of a device that are not part of the membership.
 *
 * @param selectionsByFolderName a folder without an entry is kept whole
 */
public record DeviceConfig(
    Map<String, Selection> selectionsByFolderName, LocklessTypes locklessTypes) {
  public static final DeviceConfig DEFAULT = new DeviceConfig(Map.of());

  public DeviceConfig(Map<String, Selection> selectionsByFolderName) {
    this(selectionsByFolderName, LocklessTypes.DEFAULT);
  }

  Selection getSelection(String folderName) {
    return selectionsByFolderName.getOrDefault(folderName, Selection.ALL);
  }
}
